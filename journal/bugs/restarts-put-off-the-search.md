# Restarts put off the search for a roster (K58)

**Open on thin links.** Found by [the design's own notes](../roll.md).

**How it shows.** One of 15 relays has the roster, and the device restarts every 5 to 45 s. Without UDP on a quick link, 18 such timings took 50 s at most, since a run hurries if the last left visits undone.
At 2 kbit/s, runs of 20 s or more took 32 to 65 s. Of six timings with shorter runs, one took 82 s, and five had not found it after three minutes.

**Cause.** A device does not store when it last heard from the relays, so its first restart begins the minute afresh. Each start also spends a thin link on handshakes.

**Mended.** After any start, a thin link now asks the relays that its first roll lacks as soon as that is answered. An earlier attempt had added the quick link's wait for a second path, and gained nothing.
Runs of 30 and 38 s were late in 21 of 24 simulated cases, and now take 42 s at most.

**Open.** Runs of 12 s or less end before a handshake and a roll do. A run of 5 s is even shorter than a question and its piece, so the search would have to store each claim.

**What failed.** We built that. Each run stored which relays it had yet to hear and its smallest claim, and the next asked for those at once. After a thin run, it also held its handshakes back for 6 s.
The simulation then kept the minute with runs of 12 and 5 s. But it [held up the mail of short wakes](short-wakes-on-a-thin-link-never-connect-again.md), and so went out again (0eb19324 has it).

| Phones of five in time, on real packets | Runs of 12 s | Runs of 5 s |
| --- | ---: | ---: |
| Without it | 0 | 0 |
| With it | 5 | 0 |
| With it, and all other relays blocked | 3 | 0 |

**Tests.** `TestKnownADeviceThatKeepsRestartingOnAThinLinkGetsTheRosterInAMinute`. For what holds, `TestADeviceThatRestartsTwiceAMinuteOnAThinLinkFindsTheRoster` and `TestADeviceWithoutDatagramsThatKeepsRestartingStillFindsTheRoster`.

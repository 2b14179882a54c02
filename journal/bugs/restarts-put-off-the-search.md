# Restarts put off the search for a roster (K58)

**Found by** [the design's own notes](../roll.md).

**How it showed.** One of 15 relays has the roster, and the device restarts every 5 to 45 s. Without UDP on a quick link, 18 such timings took 50 s at most, since a run hurries if the last left visits undone.
At 2 kbit/s, runs of 20 s or more took 32 to 65 s. Of six timings with shorter runs, one took 82 s, and five had not found it after three minutes.

**Cause.** A device does not store when it last heard from the relays, so its first restart begins the minute afresh. Each start also spends a thin link on handshakes.

**Mended.** After any start, a thin link now asks the relays that its first roll lacks as soon as that is answered. An earlier attempt had added the quick link's wait for a second path, and gained nothing.
Runs of 30 and 38 s were late in 21 of 24 simulated cases, and now take 42 s at most.

**Fix for shorter runs.** Those end before a handshake and a roll do, so each run now stores which relays it has yet to hear, and the smallest claim that it has yet to fetch (`endpoint/fresh/handover.go`).
The next asks for those by datagram at once. Runs of 12 s at 2 kbit/s now take 37 s at most, and runs of 5 s take 33 s, in 12 simulated cases each. It was not tried on real packets.

**What failed.** With only that stored, runs of 5 s still never found the roster: each rushed its unmeasured link after 2 s, and left the queue to the next. So the row also says that the link was thin.

**Cost.** After a run on a thin link that ended before its first proof, the next holds its handshakes back for 6 s. That lapses after three runs in which nothing answers.

**Tests.** `TestADeviceThatKeepsRestartingOnAThinLinkGetsTheRosterInAMinute`, `TestADeviceThatRestartsTwiceAMinuteOnAThinLinkFindsTheRoster` and `TestADeviceWithoutDatagramsThatKeepsRestartingStillFindsTheRoster`.

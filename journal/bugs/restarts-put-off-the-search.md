# Restarts put off the search for a roster (K58)

**Open on thin links.** Found by [the design's own notes](../roll.md).

**How it shows.** One of 15 relays has the roster, and the device restarts every 5 to 45 s. Without UDP on a quick link, 18 such timings took 50 s at most, since a run hurries if the last left visits undone.
At 2 kbit/s, runs of 20 s or more took 32 to 65 s. Of six timings with shorter runs, one took 82 s, and five had not found it after three minutes.

**Cause.** A device does not store when it last heard from the relays, so its first restart begins the minute afresh. Each start also spends a thin link on handshakes.

**What failed.** Asking early on a thin link too, once a roll has been answered, did not mend the case of 65 s.

**Tests.** `TestKnownADeviceThatKeepsRestartingOnAThinLinkGetsTheRosterInAMinute`, and `TestADeviceWithoutDatagramsThatKeepsRestartingStillFindsTheRoster` for the part that holds.

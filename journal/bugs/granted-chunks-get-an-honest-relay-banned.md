# Chunks that were asked for get an honest relay banned

**Who found it.** The simulation: `Random` 57000103, at 8a16b88d.

**How it shows.** A device's link is cut for 2 s during two downloads. About 200 kB of chunks, all of which it had asked for, then come at once. 40 ms later it bans their relay for sending too much.

**Likely cause.** `enforceGrant` in `endpoint/links` runs before the device has looked at all those frames. It allows for the chunks of stopped downloads, and not for those of open ones.

Open. No fix has been tried, and it has no scripted test.

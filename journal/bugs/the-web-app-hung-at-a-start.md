# The web app hung at a start

**How it showed.** Four browser tests and one rehearsal of one CI run waited for ever at the first screen, as did some benchmarks. It began with
the imported memory (1ae29fec), which was reverted for that. The second worker, for Argon2, was the other suspect.

**Cause.** Neither. A trace of two hung starts ended inside `openVolume`. Chromium may collect a `StorageBucket` while its `getDirectory` is
under way, and the promise then never settles. Nothing else referred to the bucket. That was so since 3921e61d. The imported memory probably only
brought a collection to that moment more often. With collections forced, `openFolder` hung at once, and six other calls on files and responses never did.

**Fix.** `openFolder` holds the bucket until it has answered. Then 100 such calls all ended.

**A second hang,** found by reading. The worker starts before the page listens to it. If its program was damaged and it said so in that time,
the message was lost, and the page waited in place of offering a repair. `early.js` now keeps it.

**Not mended.** In one reload of about 15 on an overloaded machine, Firefox's own process crashed in a worker's thread. That was not traced.

**Tests.** `TestTheVolumeIsFoundWhileTheBrowserCollectsGarbage` and `TestAProgramThatFailsBeforeItsWindowHasItsTurnIsReported` in `web`.

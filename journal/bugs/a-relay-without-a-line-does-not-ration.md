# A relay without a line does not ration chunks

**Open.** Ids: T10, and what is left of K63. **Found by** an audit of loosened checks, and then by the restored check.

**How it shows.** With cores that take 1 ms for a frame and a flood of texts, one relay passed all of a 14 MiB file in 4 s, where the ration allows 9. Each of six seeds failed at one end at least.

**Cause.** A relay learns of its cell's overload only from the requests that wait there, or from its disk. Its line is empty if the senders have chosen its cellmates, or are sitting out the wait that it asked for.
Since 00234ed8 the test's disks claimed a backlog, which hid that. We read this from the code and from K63's trace, and did not trace these seeds.

**No fix yet.** It needs cellmates to tell each other of an overload. Texts are slower meanwhile, and nothing is lost.

**Tests.** `TestKnownEveryRelayOfATrulyOverloadedCellRationsChunks` has the old limits and a true overload. `TestRequestsThatWaitAreEnoughForARelayToRationChunks` shows that a relay with a line does notice.

**Failed attempts at the check.** A truly slow disk overloads nothing, even at 20 s a commit. With slow cores for all frames, the file never reached the ration, so its two ends' frames cost nothing.

# A relay without a line did not ration chunks

Ids: T10, and what was left of K63. **Found by** an audit of loosened checks, and then by the restored check.

**How it showed.** With cores that take 1 ms for a frame and a flood of texts, one relay passed all of a 14 MiB file in 4 s, where the ration allows 9.

**Cause.** A relay learned of its cell's overload only from the requests that waited there, or from its disk. Its line is empty if the senders have chosen other relays.
Since 00234ed8 the test's disks claimed a backlog, which hid that.

**Fix.** A relay with a line sends `SlowDown` to that cell's owners four times a second. An owner that hears it rations chunks, provided that it is itself storing 40 letters a second.
It keeps its copies and notices, since those mask a liar. Relays of 3.0.0 ignore the frame.

**Cost.** In a cell that carries 40 texts a second, one lying relay can hold each owner's devices to 1 MiB of files a second.

**Tests.** `TestEveryRelayOfATrulyOverloadedCellRationsChunks`, with its limits unchanged, and `TestAFalseReportOfOverloadRationsNothingAtAnIdleRelay`.

**Failed attempts at the check.** A truly slow disk overloads nothing, even at 20 s a commit. With slow cores for all frames, the file never reached the ration, so its two ends' frames cost nothing.

**Later.** The test failed again in one seed. A cell worked at its best rate throughout, yet had no line for up to 8 s, because the uploads stood unread on devices' links.
Now each believed report adds a second of rationing, up to 10 s ahead. One stall costs files a second, and a long overload 10 s beyond its end.

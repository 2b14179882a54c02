# A recovery puts an order behind its correction

**Who found it.** An independent test of `recover`.

**How it shows.** A lost phone had an order and awaited its file, and a correction was saved after it. One `recover` shows the correction first. The order is marked `order_unknown`, and not `late`, though the manual says that recovered messages enter in order.

**Cause.** `advance` in `endpoint/recovery` takes letters while it is still asking for awaited files.

**Script.** `cases/bug-mail-recover-puts-an-order-behind-its-correction`.

**Fix.** Such a message is marked `late` if any other from its sender has come.

**Test.** `TestARecoveryKeepsAnAwaitedMessageInItsPlace`.

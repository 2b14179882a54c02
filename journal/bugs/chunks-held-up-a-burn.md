# Chunks held up a burn, and receipts

**Fixed.** A run of `fleet-blackout` at full size found it.

**How it showed.** A cell that was burned just before 32,000 devices returned needed 52 to 59 s to be safe again, against 1.4 s in calm.

**Cause.** Grants bounded each blob's chunks between two relays, but not all blobs' together. The kernels took megabytes of them, and a busy relay reads a link slowly. Each answer of a round, and each receipt, waited 7 to 13 s behind them.

**Fix.** Each such link has a window for chunks (`relay/blobstore/flow.go`). With this and much other work, the same run took 3.4 s. A relay of 5.0.0 returns no marks, so what is sent to it is still unbounded. [The journal](../long-texts-in-a-return.md#why-the-burned-cell-was-slow-to-be-safe) has the trace.

**Test.** `TestChunksHoldUpNeitherABurnNorAShortText`.

# A restored correction is marked late

**Who found it.** An independent test of the core.

**Promise.** MSG-8 and BAK-12. `late` says that a message was sent before one that is ahead of it, and colleagues see no change when a phone is moved by backup and restore.

**How it shows.** An order is delivered, and its sender's phone is replaced. The new phone writes a correction out of reach, and is backed up and restored before it connects.
The two arrive in order, but the correction is marked `late`, so its reader takes the order for the last word. A phone that is restored twice does the same.

**Cause.** `Outbox.Restored` gives an untimed message the earliest time, and `settleWriting` then calls that time `Timed`. The letter cannot name the order, so `showsLater` takes the made-up time as a sign.

**Script.** `cases/bug-order-a-restored-correction-is-marked-late`.

Open.

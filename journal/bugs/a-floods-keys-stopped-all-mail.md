# One sender's skipped keys filled a disk, and stopped all mail for 32 days

**Found** on the real programs, before any release. A phone with 5 MB free deleted each text as it came. After 3,468 of 8,000 it took no more, from anyone, and told its user to delete some mail.

**Cause.** Each protected letter leaves about 1.5 kB of keys, which only pruning frees. Any enrolled phone could fill another's disk in this way.

**Fix.** With under 16 MiB free, a tree of 2,048 rows or more is not punctured. Its letters still open, and the recipient shows them as unprotected. Their leaves go with those that a later letter skips.

| Dropped | Why |
| --- | --- |
| Prune that tree early | It loses saved mail of a sender that was restored and then destroyed. |
| Refuse its letters | It loses them if their sender is gone. |
| Erase nothing on any full disk | A flood would then take the protection from everybody else's mail. |

**What is left.** That sender was not told: see `a-sender-was-not-told-of-kept-keys.md`. Many senders together can still fill a disk, with up to 3 MB each.

**Test.** `TestAFloodsKeysLeaveRoomForOtherMail`.

# The simulation judged `saved` by the wrong sealing

**Who found it.** `Harsh` seed 67005826, at 3a71ab5.

**How it showed.** Rule 7 failed: a message was called saved by two relays that "have not both held any of its blobs".

**Cause.** The check was wrong, and the sender was right. Two stores of the sender had each sealed the message anew for a replacement. The owners held the first
sealing's claim, and refused the second for want of room. A restore then brought back the first. The ledger took the chain with the latest upload for the one in use,
and the restored sender uploaded nothing, since the owners had its letter. The frames show both relays' receipts for that claim before and after the restore.

**Fix.** A restore makes the chains in its backup the ones in use. Nothing is excused: the same checks run against the right letter, for texts too.

**Test.** `TestARestoreBringsBackAnEarlierSealing`.

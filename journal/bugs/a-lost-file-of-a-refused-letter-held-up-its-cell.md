# A lost file of a refused letter held up its cell

Found by seed 9318223 of `TestHarsh`, at 8343c290: a cell was not safe to burn, though all its relays were settled.

**Cause.** One owner's disk had lost four files that it had held, and it could not get them again. Their letters were then refused, and their sender, whose store had been emptied, never sealed them again.
The owner offered those claims to nobody, since it had no letters for them. Yet it went on saying that it lacked saved mail, and would have done so until the claims expired after 72 hours.

**Fix.** A lost file counts only while the owner has its message's letter or ack. That is the rule by which a claim is owed to other relays. If the message is sealed again, the loss counts again at once.

**Test.** `TestAFileThatIsLostHoldsUpItsCellOnlyWhileItsMessageCanCome`.

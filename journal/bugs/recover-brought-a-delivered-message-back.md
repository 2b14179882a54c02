# `recover` brought a delivered message back

**Who found it.** The simulation: `Random` 33001806, at 2d9ba1ec.

**How it showed.** A backup awaited a file, which the lost phone then fetched. `recover` took that message again, marked `late` and `may_repeat`.

**Cause.** That an owner still gave the file passed for proof that it was awaited. Owners also keep a file for other recipients, and as an upload.

**Fix.** A recovery first asks the owners about the file's claim, and leaves out a file that two count as fetched.

**Cost.** One question to each owner for each such message, and up to 10 s if two disagree and the third is silent.

**Test.** `TestAFileThatIsKeptForAnotherRecipientBringsNoDeliveredMessageBack`.

## The seed had another cause

That fault was real, but a replay showed that the seed failed just the same with its fix. Its backup awaited nothing.

**Cause.** The lost phone's ack had reached one owner, while the other two were down. It does not count at those, so two owners listed the letter, and `recover` took it.

**Fix.** A recovery leaves out what its backup had taken, unless that still awaited a file (`ReadFinished`). With this the seed passes at its commit.

**Test.** `TestARecoveryLeavesOutWhatItsBackupHadTaken`.

**Left.** A message that the lost phone took after its backup, and acknowledged to only one owner, comes again, marked `may_repeat`. No two relays can show that it was taken.

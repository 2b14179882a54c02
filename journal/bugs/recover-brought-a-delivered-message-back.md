# `recover` brought a delivered message back

**Who found it.** The simulation: `Random` 33001806, at 2d9ba1ec.

**How it showed.** A backup awaited a file, which the lost phone then fetched. `recover` took that message again, marked `late` and `may_repeat`.

**Cause.** That an owner still gave the file passed for proof that it was awaited. Owners also keep a file for other recipients, and as an upload.

**Fix.** A recovery first asks the owners about the file's claim, and leaves out a file that two count as fetched.

**Cost.** One question to each owner for each such message, and up to 10 s if two disagree and the third is silent.

**Test.** `TestAFileThatIsKeptForAnotherRecipientBringsNoDeliveredMessageBack`.

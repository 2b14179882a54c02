# A sender went back to full speed at a full mailbox

**Who found it.** `TestAFullMailboxIsRefilledOneLetterAtATimeAsItDrains`, on 12 of 300 seeds. Its default seed passed.

**How it showed.** 30 letters took up to 116 uploads. Only bytes were lost.

**Cause.** A refusal that two receipts follow is taken for one relay's lie, and ends the sending of one letter at a time. But an honest owner's refusal of one try can come just after the next has left, and that next try earns the receipts.

**Fix.** The receipts of a letter that has gone up again say nothing about a refusal.

**Test.** The same one, which now makes 40 runs, two of which fail without the fix. It passed 300 seeds. Two tries at a script that plants the late refusal failed with the fix too, and were dropped without finding out why.

# A newcomer without a pass counted as joined

**Who found it.** An independent review of the rule that three cells must have a first card.

**How it shows.** One of three cells is down, so `join` gets no answer, and advises a new invitation. `invitations` says `used`, and another run of `invite` takes his row out of the sheet. Yet that invitation is the only one that works for him.

**Cause.** The desk spends an invitation when it signs the card, and took that for the whole of joining.

**Fix.** The ledger notes that the pass is owed. The invitation is then `unfinished`, and keeps its row. `join` says to tell the operator, whose `redeem` prints the reason.

**Test.** `TestAnInvitationIsUnfinishedUntilItsDeviceGetsItsPass`, and `cases/bug-ops-newcomer-without-a-pass-counts-as-joined`.

**What is left.** If the desk is killed between signing and answering, or the answer is lost, the invitation shows as `used`. It still works for that device.

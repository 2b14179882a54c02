# Looks at the revoked overspent

**How it showed.** In `stuck-mail-for-the-revoked-never-rests`, a sender with mail for 200 revoked people spent 149 kB in 145 s, which is 89 MB a day. 4.0.0 spent 9 kB.

**Cause.** Each of them may have another device, so each address gets one look. The look paid the background share for two denials of the second slot. But it also
asked three relays for the first slot's card and revocation, unpaid, though the outbox was already awaiting that name's next card.

**Fix.** A look leaves out a slot whose card is being searched for, unless it must retire that slot. A routine look pays for each slot that it does ask about again.
In the simulation 40 revocations cost 80 look-ups in place of 200. The script passes, at 14 MB a day while the looks last, against 0.5 when idle.

**What is left.** That is about 12 kB in the script's 75 s, and still more than 4.0.0, which knew of no further devices. Without the look, mail would wait for a revoked phone while her laptop runs.

**Test.** `TestMailForTheRevokedCostsTwoDenialsEach`.

# `evidence` cleared mailboxes that had been on the seized relay

Covers OP9.

**Who found it.** An independent test of the operator's tools.

**How it showed.** After a burn, three cells were retired. `evidence` then said "no" for 5 of the 20 mailboxes for which it had said "yes".

**Cause.** It took the roster under which a relay first stored a card for the time of enrolment. A cell gets an old card when it becomes its keeper.

**Fix.** Only a cell that was one of the name's keepers at the burn, among all the cells that there may have been, can say that the name came later. Otherwise the answer is that it was exposed if it was enrolled.

**Cost.** Some names that were enrolled after the burn now get that answer too.

**Test.** `TestEvidenceClearsNoMailboxWhoseKeepersHaveAllBeenRetired`.

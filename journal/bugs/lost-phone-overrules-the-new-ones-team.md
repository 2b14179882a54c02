# A lost phone's team list overrules the new phone's

**Who found it.** An independent test of changes of enroller.

**How it shows.** The enrollers are disowned and their devices adopted. Later a founder gets a new phone, and runs
`team set` before it has the old list. The command exits with 0. When the old list arrives, it wins: the member whom
she left out gets her posts, and the one whom she added does not. It takes an old card with a higher serial than the
new one, as a third phone has.

**Cause.** `Change.overrules` in `protocol/team/change.go` orders two phones by the serials of their cards. Serials
start again at 1 when every enroller is disowned (`Name.restore` and `Name.next` in `protocol/holder`).

**Fix.** The new phone knows that it came last. When it gets such a history, it signs one more change, which gives the list that she meant. Ordering phones by their cards in the merge
would have changed stored lists, and split phones of 3.0.0 from the rest.

**Cost.** A member has the wrong list until the new phone has heard from one.

**Test.** `TestANewPhonesListStandsThoughItsSerialIsBelowTheLostOnes`, and `cases/bug-ops-lost-phone-overrules-the-new-ones-team`.

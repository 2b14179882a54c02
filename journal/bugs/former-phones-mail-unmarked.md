# A former phone's mail came after its replacement's, and was not marked late

**How it showed.** In Harsh 2002480 a phone dated a letter under a thief's roster, far in the future, and was replaced. The recipient took the new phone's letter first, and then the old one with no mark.
That also raised the name's highest date, so the new phone's next letter could be marked late.

**Cause.** Only dates decided what was late, though the two cards say which phone came first.

**Fix.** A letter is late if mail of a later phone has been taken. A late letter does not raise the highest date. Two stores of one phone have one card, and a card with serial 0 has no rank, so those still go by dates.
So does a phone whose successor's card the recipient has dropped for a newer one.
The first try called every key but the holder's a former one. That marked mail in order as late after a disowning, when the recipient took the first phone for the holder.

**Test.** `TestAFormerPhonesMailIsLateAfterItsReplacementsWhateverItsDates` in `internal/endpoint/inbox`.

# The thief of a sender could replace a saved file's letter

**Who found it.** The storm `Harsh`, at seed 41100880 of commit 5a5de8f3.

**How it showed.** The thief signed letters with the id and date of a saved one that had a file. The recipient took the true text, was restored before it had the file, and never got that.

**Cause.** The owners keep [one letter as the file's cover](a-texts-ack-deleted-its-files-key.md), and chose the highest ref, so that they would all choose the same. An ack names only an id and a date, and a thief can sign until his ref is the highest.
A later letter, or one in an offer of the claim, replaced a true cover too.

**Fix.** The letter that came first stays. It becomes the cover as soon as a second letter comes with its id, so the choice is stored, and goes with the claim to a new owner.
It gives way only if the recipient refuses it, or acknowledges another date while it still waits. Those are the signs of a message that was sealed again. Mail with no rival costs nothing more.

**What failed.** The first try chose only among letters of one date. The thief's later letters then contested each other, and one of them took the place.

| Not chosen | Why |
| --- | --- |
| Keep every letter with that id | No quota counts covers, and a claim is handed on with one. |
| The ack names the letter | Its signed text would change, and 4.0.0 could not check it. |
| Keep a cover for every claim from the start | Each long post would be written twice for each recipient. |

**What remains.** An ack that an owner has only from a cellmate bears no date, and that owner then keeps the letter with the latest. One that was given the thief's letter before the true one may keep his. It takes two such owners to lose the file.

**Test.** `TestAThiefOfItsSenderCannotReplaceASavedFilesLetter`.

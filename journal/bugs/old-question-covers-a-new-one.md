# An old question covers a new one

Found by an independent test of the fixes to roll calls.

**How it shows.** She has touched the line of her earlier answer, and left its dialog open. A new roll call stays behind that dialog, and the only
buttons that she can touch answer the old one.

**Cause.** `#raise` in `app/chat/page/rollcalls.js` leaves the question outside a dialog that has any question of its own, even that of another roll
call.

**Fix.** The question stays outside only a dialog that shows the same roll call. It costs nothing.

**Test.** `TestANewQuestionComesAboveAnOldOneThatSheHasOpened`.

**Script.** `cases/bug-client-old-question-covers-a-new-one`.

# A long text that had been set aside came out of order, and was not marked late

**Cause.** On its return it was first in its queue, so its letter said that it followed the last message that was acknowledged. That was one which had overtaken it.
A recipient takes a letter that follows its last to be in time, whatever its time of writing. The first test missed this: its text had left once, so the recipient had a note of passing it over.

**Fix.** A letter follows only a message that was written before it. A text's time of writing is also settled when it is set aside, and not on its return; no test covers that part.

**Test.** `TestALongTextThatWasSetAsideBeforeItLeftIsMarkedLate` in `device`.

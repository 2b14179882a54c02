# Part of a long text stayed on the phone unseen

**How it showed.** A recipient fetches a large body while it is still going up. If the sender was then lost, the part that had come stayed on the phone.
No message shows it, so no deletion reached it.

**Cause.** Its 14 days began again each time that its letter was delivered, which relays may do for ever. And the phone looked only at a start, or when another body began.

**Fix.** A timer erases a part four days after any of it last came. That is a day after relays drop an upload that was never saved, so it is not fetched again.
A phone that is off for longer in the middle of a body starts that again. Listing the part as `incomplete` was weighed, but would show a message that was never saved, and that nobody can read.

**Test.** `TestPartOfABodyWhoseSenderIsGoneIsErased` in `internal/endpoint`, with daily restarts and with none.

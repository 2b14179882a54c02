# A clock that is set has a standby's repeat shown again

**Who found it.** An independent test of [the fix for a slow clock](slow-clock-shows-a-standbys-repeat.md), on the real programs.

**The promise.** B2 and MAIL-8: the recipient acknowledges a restored device's repeat of `send --id`, and shows nothing new.

**How it showed.** A laptop whose clock was 200 days slow wrote its first message to a name while offline. Its clock was set, and the message left. A standby repeated it, and it came again with no mark.
It was hidden if the clock stayed slow, or if earlier mail to that name had just been delivered.

**Cause.** `settleWriting` in `endpoint/outbox/dates.go` corrects such a time of writing by the clock's present offset, which is zero by then, and calls it `Timed`.
`sendOf` in `endpoint/inbox/resends.go` takes that for the relays' time, and so is sure that 150 days have passed.

**Script.** `cases/bug-core-clock-that-is-set-shows-a-standbys-repeat`.

**Fix.** The recipient also notes when the first message came. A second one within 150 days of that is never taken for surely new: it is hidden as before, or marked `may_repeat`.

**Cost.** Seven more bytes for each keyed message. If the first took over a month to come, a rightful new use of its key with the same text can be marked.

**Test.** `TestARepeatIsMarkedThoughTheFirstSendersClockWasSetBeforeItLeft`.

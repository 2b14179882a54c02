# Two dispatchers each left a call to the other

**Who found it.** An independent test of faults that are publicly reported of other products. A test of the clients found the third part, and `Watches` 1246 a fault in its first fix.

**How it showed.** Two takes crossed. Each dispatcher read that the other had the call, and it rang nowhere. A take by a device that was revoked over a day later stood for good. When a thief's close was undone, a take that it had ended stood again, though that dispatcher had been told that the call was over.

**Cause.** Words were ordered by their arrival, and a device's own always arrives first. Undoing a word only deleted it.

**Fix.** A word carries a rank above all that its seat had heard. The highest stands, and among equals the first name. A close deletes the takes that it ends. A seat whose take was so ended says that it has no word once the close is undone, since the caller may never have had that close. A take falls with its key at any age, also if relays show no good card for it after a change of enrollers.

**Cost.** A take from 5.0.0 has no rank, so it cannot take a call over from a newer device. Each then shows its own take, which is the safe error.

**Tests.** `TestAllDevicesNameOneOfTwoTakersWhoseWordsCross`, `TestATakeByASeatThatIsRevokedDaysLaterIsUndone`, `TestATakeDoesNotStandAgainWhenTheCloseThatEndedItProvesAThiefs`, `TestSheIsNotShownATakeThatAThiefsCloseHasEndedAtTheDesk`, `TestACallThatAThiefsDeskHasClosedRingsAtTheTrueOneAfterTheSuccession`, and `Watches`. Scripts: `v5-report-two-dispatchers-each-think-the-other-took-the-call`, `bug-client-revoked-desks-close-leaves-a-call-silent`.

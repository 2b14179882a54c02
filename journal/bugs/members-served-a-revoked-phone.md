# Members who were online served a revoked phone

Rows WAY11, L15, K47 and D9. Found by an independent test of camps and bridges, an audit of the stated limits and a review of the code, in 3.0.0.

**How it showed.** A member with an uplink gave a message to a phone that had been revoked two minutes before. A lender went on lending to one. By
reading, a clock that was once ahead put the next check off until that date.

**Cause.** Only a recipient asked the relays, once for each link, and by a stored date that could only rise.

**Fix.** `Member.Vetted` is the one check. A device that has relays asks them before it trades mail or grants a loan, unless it did within 30 s of its
running time. A lender and a courier ask again each hour. They learn no stranger's card unless it has ended, so they still keep no list of the camp. A
confirmation in the future counts as none.

**Cost.** A look-up for each 30 s of nearby talk, and one an hour for each borrower. Mail waits for the answer, for about three seconds at most if the
uplink only looks open.

**Test.** `TestAMemberWhoIsOnlineTradesNoMailWithARevokedPhone`, `TestALenderGivesARevokedPhoneNoLoan`,
`TestALenderDropsABorrowerWithinAnHourOfHerRevocation`, `TestAClockThatWasAheadConfirmsNoCardInTheFuture`.

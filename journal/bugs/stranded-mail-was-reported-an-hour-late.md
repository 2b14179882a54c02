# A new phone heard of stranded mail an hour late

**Who found it.** The simulation: `Harsh` 42000056 and `Moving` 42001328, both at 93be3169.

**How it showed.** Mail had been saved for a lost phone, and its sender had forgotten it. Two minutes after all faults had healed, the new phone had reported no gap.

**Cause.** The whole cell had been burned while it was down. Its new relays told the phone that nothing was stranded, and a burned one handed the mail over 3 s later. The phone would have asked again in an hour.

**Fix.** A replacement whose owners have changed asks again after 10 s, and then after waits that double up to the hour. Both seeds pass with that at their commit.

**Cost.** About eight more rounds of short questions in the hour after such a change. A phone that starts only after the change still waits for the hour, or for its next start.

**Test.** `TestANewPhoneSoonHearsOfStrandedMailThatItsOwnersGetLate`.

**Failed attempts.** To ask so in every run of a new phone broke `TestTwoOwnersThatAgreeEndTheSurveyForAnHour`. To call the list partial while a takeover is incomplete changed nothing in the first seed.

**Still open.** In `Moving` 43002857 at 06d7d760 and 44002844 at a1feb2e7 the phone started after the change, so this fix does not help. `TestKnownAPhoneThatStartsAfterAMoveSoonHearsOfStrandedMail` shows that.

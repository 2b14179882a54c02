# A new phone heard of stranded mail an hour late

**Who found it.** The simulation: `Harsh` 42000056 and `Moving` 42001328, both at 93be3169.

**How it showed.** Mail had been saved for a lost phone, and its sender had forgotten it. Two minutes after all faults had healed, the new phone had reported no gap.

**Cause.** The whole cell had been burned while it was down. Its new relays told the phone that nothing was stranded, and a burned one handed the mail over 3 s later. The phone would have asked again in an hour.

**Fix.** A replacement whose owners have changed asks again after 10 s, and then after waits that double up to the hour. Both seeds pass with that at their commit.

**Cost.** About eight more rounds of short questions in the hour after such a change.

**Since replaced.** [The owner now says when such mail comes](hasty-burns-and-a-move-delay-a-gap.md). This fix went with its test, which rewrote the owners' pages and handed over no mail.

**Failed attempts.** To ask so in every run of a new phone broke `TestTwoOwnersThatAgreeEndTheSurveyForAnHour`. To call the list partial while a takeover is incomplete changed nothing in the first seed.

## A phone that starts after the change

In `Moving` 43002857 at 06d7d760 and 44002844 at a1feb2e7 the phone saw no change of owners, so it still waited for the hour.

**Cause.** Its owners called their lists whole, though former owners had not said that they owed nothing.

**Fix.** The list is partial while a takeover is incomplete, a burned relay is awaited, or the store is lost. Both seeds pass with that at their commits. Phones of 3.0.0 ask again too.

**Cost.** If those relays never return, a new phone asks ten times in the first two hours of each run, and then hourly as before. That ends after its first 30 days. Mail that is handed in late is reported after at most as long again, and an hour at most.

**Tests.** `TestStrandedMailThatBurnedRelaysHandInLateIsReported` and `TestANewPhoneAsksEverLessOftenIfBurnedRelaysNeverReturn`. The first replaces an expected failure that rewrote the owners' pages as whole, which no relay's fix could pass. It has the same minute's wait and limit of two, with real burns.

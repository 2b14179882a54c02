# A phone with short wakes never reports what its copy took

**Who found it.** An independent test of the core, by reading for waits that do not add up over wakes.

**The promise.** BAK-8: about a minute after a copy stops, the other device reports as gaps what it took.

**How it showed.** A copy ran beside a phone, took a text while the phone slept, and was stopped. The phone then woke six times for 30 s, and reported no gap. One long wake reported it.

**Cause.** `outliveTwin` in `endpoint/inbox/twin.go` runs after 45 s with no sign of the copy. Each start sets that alarm afresh, so the survey never begins.
The gap would still show when that sender writes again.

**Script.** `cases/bug-core-short-wakes-never-report-a-copys-gap`.

**Fix.** The 45 s are timed by a stored stopwatch, which only a sign of the copy sets back (`awaitTwinsEnd`).

**Cost.** One small write a second while a copy runs, and for 45 s after.

**Test.** `TestAPhoneWithShortWakesReportsWhatItsCopyTook`.

# Polls kept a restored device from reporting its gaps

**Who found it.** A reading of the code, which a simulation then bore out.

**How it showed.** A restored device with mail waiting for 400 absent names had not reported the gaps of 20 senders after three minutes. With one such name it took 20 s.

**Cause.** Polls, the survey, repeated look-ups and prefetching spend one share of the link. Each waited until nothing was owed, so their alarms went off together, and the same one won every time.

**Fix.** Each waits only for what was owed when it came (`endpoint/budget/line.go`), so they take turns.

**Cost.** Polls are slower while another part has work. The share can be overdrawn by one request for each part, which the next wait pays back.

**Test.** `TestARestoredDevicesSurveyDoesNotWaitBehindItsPolls`.

# Tables that lacked a call for help

**Who found it.** A reading found the first five, and a stricter `Musters` the last. No release had the faults.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A restored starting seat lacked a `help` whose phone was dead. Or it had her earlier one, and the copies took that in place of the later. | Rows went only one way, and a copy guessed from times whether a `help` had ended. | A row names the calls for help that its seat has. A copy holds one until a row names it, and gives back all that it holds when a series begins. The rule about times is gone. |
| A closed roll call's copy kept `safe` for good, though her late `help` waited for a dead seat. | The heartbeat ended with the close. | It goes on for two days, at a tenth of the time since the end, from 1 to 15 minutes. |
| For three minutes after that seat died, `--not-safe-in` at a copy skipped someone who had since answered `help`. | It took the copy's word. | It asks the starting seat first, and without a reply asks everyone. Each row says as of when it is, and so does the page's list. |
| A phone that had deleted an open roll call left its `safe` standing when she called another desk. | Its trace lacks the id, so that nobody can test a guess at the question. | It names the roll call by the trace. The caller's reply brings the roll call back to the phone, where she can end the `help`. |
| A starting seat that had been off told the copies "as of now" before it had taken its mail. | A batch was dated by the clock. | The date stands still until two owners have shown that nothing more waits. |
| A closed table showed `safe` beside her open call at the same desk. | Calls that began after the end were left out. | For two days an open one shows as `help`. Once it is closed the record is as it was. |

On the real programs, a starting seat that ran only short commands took her `help` and never passed it on, since a batch waited 100 ms for more rows. A call for help is now queued at once.

## Options

| Option | Verdict |
| --- | --- |
| A phone sends `help` to every seat | Not built. A copy would show `help` where it now shows a doubt. But the phone must first look the seats up, which a short run may not do, and 4.0.0 never will. The age would be needed all the same. |
| A faster heartbeat | Not built. No rate closes the gap, and a thin link would go stale all the time. |
| A heartbeat each minute after the close | Not built. It takes 2,880 letters for each seat and roll call, against about 250. |
| A phone may not delete an open roll call | Not built. She may need to, at a checkpoint. |
| A trace says nothing to her own desk, which has the call anyway | Built, and removed. A seat keeps only a device's last call, so one after the close hid the one before it (`Musters` 175). |

A stolen seat can now put a false `help` in a table. It cannot end a true one: a returned call corrects no other call.

## What remains

- For up to three minutes a copy shows `safe` as of a time before her `help`. Nothing can tell it sooner.
- A caller on 4.0.0 gets a deleted roll call's `help` as a text, and its row does not change. A roll call that 4.0.0 deleted answers nothing.
- The copies of a closed roll call go stale if the starting seat deletes it within two days.

## The checker

`Musters` took an answer's time from the table, asked only whether she had ever said `safe`, and never stopped or restored the starting seat. It now numbers all that each person says,
and knows a `safe` in any table by a place that only that one has. On the code before these fixes, 39 of 200 seeds failed. Seeds 38 and 62 showed the first fault, 172 the second, and 73, 148 and 157 the fourth.
It also found that a seat which joined while the starting one lacked a report never got that (1139). The starting seat now passes on those that it gets back.
And a seat that was off refused a withdrawal whose author had since been revoked, and went on counting the report (3). The others now pass that on.

**Tests.** `helps_test.go` and `age_test.go` in `internal/app/rollcall`, and `TestDutyNoTableLosesACallForHelpToARestoreADeadSeatOrADeletion` in `e2e`.

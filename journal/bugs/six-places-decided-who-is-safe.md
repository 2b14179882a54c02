# Six places decided who is safe

**Who found it.** A review of the design counted them. An independent test of the clients found the first row, and putting them together showed the others.

| How it showed | Cause |
| --- | --- |
| `rollcall delete` erased a table that showed her open call (`bug-client-roll-call-is-deleted-beside-an-open-call`). | It read the stored counts. |
| A table from over two days ago showed `safe` beside her open call. | Such calls were left out. They now cast a doubt, and the record is as it was once they are closed. |
| She was `safe` while her laptop's mail waited at the caller, or any of hers at a seat with a copy. | Only the row that said `safe` took that doubt, and only at the caller. |
| A copy was not told when a call to the desk put a row in doubt. | Only a change to the row sent it again. This was read, and not shown. |
| A report of safety outlasted a later new phone. | Only one kind of doubt had its time noted. This was read, and not shown. |

**Fix.** `table.judge` in `app/rollcall/safe.go` gives each person her state, for counts, rows, lists and deletions. A copy is sent the same doubts. `State.unless` is the only code that turns `safe` into `seen`.

The review proposed a time for each doubt, with `safe` counting only if it is later than all. That holds for calls to the desk and for reports. It was not used for restores and outages: an answer that is later by the clock may still lack what a lost store had, so those keep their eras.

**Tests.** `safe_test.go` in `app/rollcall`.

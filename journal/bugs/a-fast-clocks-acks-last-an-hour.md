# A fast clock's acks lasted an hour

**Who found it.** An independent test of the fixes to mail, with `cases/bug-order-a-fast-clocks-acks-last-an-hour`.

**How it showed.** A laptop whose clock was three days fast took an order by stick. After a restore it lacked the order, and reported no gap.

**Cause.** Owners kept an answer that was dated over a day ahead only while it was its key's newest.

**Fix.** A device dates no answer past its roster's expiry, and owners keep answers up to that day, or 30 days ahead if that is sooner.

**Cost.** Such answers are kept for longer. Dating them by the roster instead would have cut a week off the 30 days of every ack in a camp.

**Test.** `TestAFastClocksAcksAreKept`.

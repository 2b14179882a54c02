# A repeated ack hid a gap

**Who found it.** An independent test of the core, with `cases/bug-order-a-repeated-ack-hides-a-gap`.

**How it showed.** A restored phone had an order, lacked its correction, and reported no gap.

**Cause.** Owners list only the lost store's last ack to each name. That store had last acknowledged an old message again, which the backup has.

**Fix.** If that ack is from after the backup and shows no gap, the survey asks again below it (`lookBehind`). After eight such rounds it reports an `unsure` gap. Relays of 3.0.0 can answer this.

**A second fix.** A second restore, before the survey had run, forgot where the first had parted. An independent test of the fix found that (`cases/bug-order-a-second-restore-hides-a-gap`).

**Cost.** Up to eight more rounds, and a needless `unsure` gap if the lost store answered more repeats than that.

**Test.** `TestAcksOfRepeatsHideNoGap`.

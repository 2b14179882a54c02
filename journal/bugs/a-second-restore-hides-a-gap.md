# A second restore hides a gap

**Who found it.** An independent test of the fixes to mail.

**Promise.** BAK-4 and MSG-7: a restored device names each gap, or says that there may be one.

**How it shows.** A lost phone's last ack was [a repeat](a-repeated-ack-hides-a-gap.md). Its backup is restored, and runs with no connection. It then moves to another machine by backup and restore.
There it has the order, lacks the correction, and reports no gap. Without the move it reports one.

**Cause.** `survey.begin` takes in the serials that an unfinished survey had left, but overwrites `others` with the later fork's. `lookBehind` then takes the first lost store's repeat for this store's own.
By reading, `outliveTwin` gives no `others` at all, so a copy's repeat hides a gap too.

**Script.** `cases/bug-order-a-second-restore-hides-a-gap`.

**Fix.** It is the second one of [the repeated ack](a-repeated-ack-hides-a-gap.md), which names the test. [A running copy](a-copys-repeated-ack-hid-a-gap.md) has its own.

# A restored correction was marked late

**Who found it.** An independent test of the core. `cases/bug-order-a-restored-correction-is-marked-late` shows it.

**How it showed.** A new phone wrote a correction offline, and was moved by backup and restore. The correction came in order, marked `late`.

**Cause.** `restore` gave it the earliest time that its stream allowed. The stream knew nothing of the former phone's mail.

**Fix.** While a name has yet to get over an earlier break, such a message keeps the time of its own clock, and its letter says so. It comes as `order_unknown`.

**Test.** `TestANewPhonesOfflineCorrectionIsNotLateForBeingRestored`.

**A slow clock** could make it `late` all the same, so [no phone's clock earns that mark now](../order.md#no-clock-earns-late) (`TestASlowClockMakesNoBackupsCorrectionLate`).

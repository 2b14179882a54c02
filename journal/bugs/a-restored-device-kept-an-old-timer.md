# A restored device kept an old timer

**Found by** the independent load, now `cases/load-mixed` (seed 1973542).

**How it showed.** A colleague ended a timer just after her laptop's backup. The restored laptop kept the timer, and passed it on to her next new device.
The same fault would keep a text that should have expired.

**Cause.** A restored device asked her others for their blocks, but not for their timers. And a new device was told only of timers that ran, so nothing outbid a stale one.

**Fix.** The same question now brings back her timers, also those that have been ended.

**What is left.** With no other device, she hears of the timer only with the colleague's next message, or his answer to hers. So her first text stays on her own phone.
A version that asked each sender of lost mail mended that, and was removed ("Ask only her other devices for lost timers"). It had every restored phone write to up to 100 people, most of whom have never set a timer.
A phone that replaces her only one is in the same state (seed 8348144), and knows nobody to ask. The reminder cannot erase that text afterwards, or anyone could erase old mail by claiming an old timer.

**Tests.** `TestARestoredDeviceHearsFromHerLaptopOfATimerThatItsLostStoreHadTaken`, and for what is left `TestKnownHerNextPhoneHasTheTimersOfHerLast`.

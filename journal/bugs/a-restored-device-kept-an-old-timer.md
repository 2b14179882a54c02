# A restored device kept an old timer

**Found by** the independent load, now `cases/load-mixed` (seed 1973542).

**How it showed.** A colleague ended a timer just after her laptop's backup. The restored laptop kept the timer, and passed it on to her next new device.
The same fault would keep a text that should have expired.

**Cause.** A restored device asked her others for their blocks, but not for their timers. And a new device was told only of timers that ran, so nothing outbid a stale one.

**Fix.** The same question now brings back her timers, also those that have been ended.

**A phone that replaces her only one** (seed 8356154) was told nothing either. A timer that was set while she had no phone was dropped, as a notice that the next phone is told afresh, and nothing told it afresh.
That notice now waits, and a device restates its timer whenever it finds that a colleague's name has a new key. So the status of someone who sets a timer for a leaver counts one unsaved message for good.
The test is `TestHerNextPhoneIsToldOfATimerOnceItsSetterHearsOfIt`.

**A laptop that took a revoked one's slot** (seed 7634697) got neither her timers nor her blocks, if her phone had never seen that slot empty. Only a slot's reopening had them restated, and now a new key does too.
The test is `TestALaptopThatTakesAnothersPlaceAtOnceGetsHerTimersAndBlocks`.

**What is left.** With no other device, she hears of the timer only with the colleague's next message, or his answer to hers. So her first text stays on her own phone.
A version that asked each sender of lost mail mended that, and was removed ("Ask only her other devices for lost timers"). It had every restored phone write to up to 100 people, most of whom have never set a timer.
A new phone of which he has yet to hear is in the same state (seed 8348144), and knows nobody to ask. The reminder cannot erase that text afterwards, or anyone could erase old mail by claiming an old timer.

**Tests.** `TestARestoredDeviceHearsFromHerLaptopOfATimerThatItsLostStoreHadTaken`, and for what is left `TestKnownHerNextPhoneHasTheTimersOfHerLast`.

# A copy that was made late passed for a new message

**Fixed.** An independent test of the clients found it.

**How it showed.** A timer erased a text on her laptop that had been written before the timer was set. A restored sender gave her laptop a text that its lost store had cancelled.

**Cause.** A copy for a device that is found late got the present as its time of writing, and an id that no cancel's mark names.

**Fix.** The copy's note carries the lead's time, and the timer goes by that (`FirstWritten`). The letter's own time cannot, since it must follow whatever the device was sent before, such as a notice.
A copy of a lead that awaits word of a cancel waits with it, and is cancelled or given up with it (`shareDoubts`). Making no copy meanwhile was the other way, but the catch-up would then have passed over that message for good.

**Cost.** Six bytes in a late copy. A laptop on 5.0.0 ignores them.

**Tests.** `TestACopyThatIsMadeLateKeepsItsTimeOfWriting`, `TestARestoredSenderGivesHerNewDeviceNoTextThatItsLostStoreCancelled`.
Scripts: `v5-client-new-timer-erases-an-older-text-on-her-laptop`, `v5-client-cancelled-text-goes-to-her-laptop-after-a-restore`.

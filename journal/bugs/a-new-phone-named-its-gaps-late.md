# A new phone named its gaps after a minute

**How it showed.** On relays that had just been upgraded, a new phone reported stranded mail after about 62 s. The manual says half a minute.

**Cause.** Not the upgrade itself. Owners hold that list back for 30 s, and the phone asked again after 10, 20 and 40 s. So it asked at 0, 10 and 30 s, and just made it.
A letter from a sender that has lost a store, as converted mail counts, makes it ask at once. It then asked at 3, 23 and 63 s.

**Fix.** The first four waits are all 10 s, and the next is 40 s. That costs a new phone two more questions to each owner.

**Test.** `TestStrandedMailIsReportedSoonAfterItsSenderHasHadItsTime`. The upgrade's run was not repeated.

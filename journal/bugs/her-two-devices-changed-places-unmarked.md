# Texts from her two devices changed places, unmarked

**Found by** an independent test of the known limits (K27): `v5-known-her-order-overtakes-its-correction-unmarked`.

**How it showed.** An order from her phone came after its correction from her laptop, with no mark.

**Cause.** Order was kept and judged only from device to device.

**Fix.** A recipient stores when each of her devices wrote its latest text, by the relays' time, and marks an earlier one from another device `late`. If only a device's own clock has timed it, the mark is `order_unknown`.

**Cost.** One small row for each such device. Two texts that are written closer together than the devices know the time can still go unmarked.

**Test.** `TestATextThatHerOtherDeviceHasOvertakenIsMarkedLate`. The loads' checker now accepts `late` behind a later text from her other device.

## Three ways past the mark

**Found by** the independent load, now `cases/load-mixed`: 2 to 29 unmarked swaps in each run that revoked a device. The other two ways were found by reading.

| Cause | Fix | Test |
| --- | --- | --- |
| A revoked key's hints are not heeded, and the mark was made behind that guard. But its saved mail is still shown. All 16 swaps of two records were these. | The mark comes first. | `TestMailOfARevokedDeviceCountsInHerOrder` |
| A text that no relay had timed left no time behind. | The time at which it was shown bounds it, and an earlier text is `order_unknown`. | `TestATextBehindOneThatNoRelayTimedIsOfUnknownOrder` |
| Nothing was kept of her phone while it seemed to be her only device. | The inbox's date for that name is taken over, and earns `order_unknown`. | `TestATextFromADeviceThatNobodyKnewOfIsMarkedBehindHerPhones` |

A text that no relay has timed still goes by its device's clock when it comes second, so a fast clock can hide that swap. To mark each would mark all that she writes in a camp.

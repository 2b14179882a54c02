# Texts from her two devices changed places, unmarked

**Found by** an independent test of the known limits (K27): `v5-known-her-order-overtakes-its-correction-unmarked`.

**How it showed.** An order from her phone came after its correction from her laptop, with no mark.

**Cause.** Order was kept and judged only from device to device.

**Fix.** A recipient stores when each of her devices wrote its latest text, by the relays' time, and marks an earlier one from another device `late`. If only a device's own clock has timed it, the mark is `order_unknown`.

**Cost.** One small row for each such device. Two texts that are written closer together than the devices know the time can still go unmarked.

**Test.** `TestATextThatHerOtherDeviceHasOvertakenIsMarkedLate`. The loads' checker now accepts `late` behind a later text from her other device.

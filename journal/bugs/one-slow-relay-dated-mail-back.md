# One relay's slow clock reordered a restored sender's mail

**Found** by `Random` 9003118 at 66819eb4.

**Cause.** Just after its restore, a sender had heard two relays. One was 20 s slow. Clocks within a minute agree, and the earlier of two
counts, so its new mail was dated before its lost store's. The recipient took the two in that order, and marked neither `late`.

**Fix.** For dates, the later of the two counts if the device's own clock bears it out. Expiry still goes by the relays alone.

**Left.** A device whose own clock is also wrong has nothing to decide by, until its third relay speaks.

**Test.** `TestOneSlowRelayOfTwoDoesNotDateALetterBack`.

# A cancelled dial went on

**Who found it.** An independent test under load, whose record had a dial to a burned relay by a device that knew of the burn. It named both causes by reading.

**Cause.** The lab recorded a dial before it looked whether that was cancelled, which a real dialler does first. And after a cancellation `egress.race` still began a try at each of the relay's other addresses.
Go's dialler sends nothing for those, but an app's own `Dial` was called.

**Fix.** Both look first. The record's own case was not reproduced.

**Tests.** `TestACancelledDialIsNotRecorded`, `TestACancelledDialTriesNoFurtherAddress`.

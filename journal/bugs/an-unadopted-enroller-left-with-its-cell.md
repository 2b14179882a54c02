# An enroller that nobody had adopted from left together with a cell

Covers OP11.

**Who found it.** An independent test of the operator's tools.

**How it showed.** One roster dropped a retired desk, and retired the cell of its only device. `publish` allowed that, and the device was cut off.

**Cause.** Only a name's owners report an unadopted first card, and relays that leave are not asked.

**Fix.** `publish` refuses to drop a retired enroller in a roster that takes two or three relays from any cell, as it did for one that replaces every relay. A relay that lacks first cards counts as not having answered.

**Weighed, and dropped.** Asking the relays that leave. They may be seized.

**Cost.** Such a change takes two rosters, or `--override`.

**Test.** `TestAnEnrollerIsNotDroppedTogetherWithTheCellOfItsDevices`.

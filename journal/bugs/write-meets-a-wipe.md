# A write that met a wipe was reported as a moved folder

**Who found it.** CI, where `TestAWipeStopsADeviceThatThisProgramHasOpen` failed by chance under emulation.

**How it showed.** After a wipe, an open device said that its folder had been moved, and `Wiped()` stayed false.

**Cause.** Only a call looked for a wipe. If the store wrote first, it found its file gone and stopped the device with that error.

**Fix.** A device that has stopped for a missing file asks whether its folder is wiped, and then reports that and finishes the wipe.

**Test.** `TestAWriteThatMeetsAWipeReportsTheWipe` wipes the folder in the middle of a write.

**Cost.** None.

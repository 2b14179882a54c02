# Two devices' names were cut to the same text

P8. Found by an independent test of the pages.

**How it showed, and why.** On a phone, long names that differ in their last digit both ended in an ellipsis.

**Fix.** A device's name wraps, at the cost of a line.

**Test.** `TestALongDeviceNameIsShownToItsEnd`.

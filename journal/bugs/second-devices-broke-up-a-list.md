# Second devices broke up a list

**How it showed.** A dispatcher with a laptop beside her phone sent a list to 12 people, and none of it was bundled. Each recipient's second device split a list too.

**Cause.** A copy for another device is entered straight after its original, and belongs to no post. So it began a new crowd, and the next name another. It also took that crowd's time in place of its original's.

**Fix.** A copy joins no crowd. Copies still go singly, since each has a salt of its own.

**Test.** `TestCopiesForOtherDevicesDoNotBreakUpAList`.

# A gap in nearby mail went unreported

**Cause.** When both ends had lost their stores, any ack that the owners still had was taken to show all that the recipient's lost store had received. An ack that is given nearby may never reach them.

**Fix.** A restored member of a camp does not go by that, and reports an `unsure` gap when a restored or replaced sender writes.

**Left.** A backup from before the device joined the camp does not know of it, and can still miss such a gap.

**Test.** `TestAGapIsSuspectedWhenBothEndsOfNearbyMailHaveLostTheirStores`.

# A gap in nearby mail went unreported

**Cause.** When both ends had lost their stores, any ack that the owners still had was taken to show all that the recipient's lost store had received. An ack that is given nearby may never reach them.

**Fix.** A restored member of a camp does not go by that, and reports an `unsure` gap when a restored or replaced sender writes.

**Again (K10).** A backup from before the device joined the camp did not know of it, and still missed the gap, as `bug-known-gap-in-nearby-mail-goes-unreported` showed. A phone can join
a camp unseen by any relay, so no restored device goes by the owners' last ack any more. The cost is one `unsure` gap for each pair whose two ends have both lost their stores,
even if nothing is missing. `TestAGapIsOnlySuspectedWhereTheOwnersKnowOfNone` holds it.

**Test.** `TestAGapIsSuspectedWhenBothEndsOfNearbyMailHaveLostTheirStores`.

# A restored phone forgot that it may use only bridges

**Cause.** The mode is in the deal, and a backup can hold an earlier deal. The phone then called relays directly, in sight of whoever watched it.

**Fix.** A restored phone that has bridges uses only those, until it gets a later deal or its user gives it the present one. A message with the same deal does not count, since anyone can repeat one.
It cannot ask first, because relays do not know of deals.

**Cost.** Every such phone stays on its bridges until its operator acts, and is cut off if all three have gone. It then tells its user to ask for a link.

**Left.** A backup with no deal has no bridge to use. To hold those back would stop every restore in a network without bridges. `restore` does not connect, and says to add the link first.

**Test.** `TestARestoredDeviceUsesOnlyItsBridgesUntilItIsGivenItsDeal`.

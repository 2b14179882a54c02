# A closed call rings on at a later address on 5.0.0

**Open.** Found by an independent test of the fixes to calls for help (`cases/bug-client-closed-call-rings-on-at-an-old-new-desk`).

A later address is told that it is the call's only desk, and 5.0.0 counts only the words of those desks. So it rings on after a first address has closed the call, until one of its own dispatchers closes it.

Naming a first address beside it was weighed, and not built. Seats read that pair as the addresses that were given her words together, and as the order of ringing, so a handover could mislead the first address.

Shown by `TestKnownALaterAddressIsToldOfTheFirstInAWayThatTheLastReleaseReads`.

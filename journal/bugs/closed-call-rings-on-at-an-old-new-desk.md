# A closed call rang on at a later address on 5.0.0

**Fixed.** Found by an independent test of the fixes to calls for help (`cases/bug-client-closed-call-rings-on-at-an-old-new-desk`).

A later address was told that it is the call's only desk, and 5.0.0 counts only the words of those desks. The first address also did not look for its seats until half a minute had passed.

A note to such an address now names another beside it, with a flag by which later releases leave that out of the pair. For a call at three addresses, her device gives each seat on 5.0.0
the address that has spoken, by way of a version that nobody has. That needs her device to be on. It costs two hidden letters for each seat at each take or close of such a call.

Held by `TestALaterAddressIsToldOfTheFirstInAWayThatTheLastReleaseReads` and `cases/bug-client-closed-call-rings-on-among-three-old-desks`.

# One owner's list was waited for only seconds (K17, T5)

**Who found it.** [The inbox's design](../inbox.md#what-one-owners-word-is-worth) admitted it, and an audit of the checks found that a test had been eased for it.

**How it showed.** A liar hid a saved letter, and its other holder listed it and stalled for 3 s. The restored sender's later mail came first.

**Cause.** An owner that alone listed earlier mail was given no longer than one that owed a mere reply.

**Fix.** After a break it may be overdue for 52 s, in all and for all names. Mail that then goes ahead is marked `order_unknown`. The test again requires a wait of 45 s.

**Cost.** A liar can delay a restored or replaced sender's first mail by 52 s, and again after it has been prompt for a minute.

**Tests.** `TestAnOwnerThatListsWhatItDoesNotBringIsWaitedForOnce` and `TestNeitherAThiefNorALiarHoldsAReplacementsMailForOverAMinute`.

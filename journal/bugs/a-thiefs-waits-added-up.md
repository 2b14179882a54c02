# The waits that a thief caused added up

We believed that a stolen key could delay its own saved mail by a minute or two. Trying other shapes of backdated letters showed that there was no bound. Twenty pairs, each
a garbled letter and a sound one that names it, held the saved mail and the replacement's for 18 minutes. More pairs held them past the 30 that we waited.

**Cause.** Each wait for a new sealing, or for stuck earlier mail, had its own 55 s. Its end counted as progress, so the letters behind began to wait afresh.

**Fix.** All of a name's waits share one stopwatch, and a letter sits through at most two that run out. With only one, a single fault would let a replacement's
letter overtake a long chain that was still arriving. An owner's list counts as progress only if it goes further than before.

**Test.** `TestTheWaitsThatAThiefCausesDoNotAddUp` tries five shapes, 100 times each, and allows 70 s. All five failed before.

**Not changed.** The thief's letters still come first, and take their time on the link. Delivering by arrival would not outlast a burn, since a replacement is filled by date.

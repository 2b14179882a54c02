# A full pouch was never posted on a thin link

Found by an independent test of the clients and connectors, in 3.0.0.

**How it showed.** At 32 kbit/s the swap gave up after ten minutes, and exited with 0.

**Cause.** Only a reply counted as progress.

**Fix.** Each 16 KiB counts too, while the pouch lacks two replies. A swap that ends without them fails.

**Cost.** A swap on a thin link takes as long as its bytes do.

**Test.** `TestAFullPouchIsPostedOnAThinLink`, `TestASwapCountsWhatItCouldNotPostOrPack`, `cases/bug-ways-full-pouch-is-never-posted-on-a-thin-link`.

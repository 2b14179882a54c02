# A lost store's word ended a takeover

**Found by** the storm `Moving`, at seed 41000422 of commit 832e7d78.

**How it showed.** Mail was saved on two relays while the third was down. Their cell was retired, and one of the two lost its disk. The new owners said that they
had everything while the last holder was still handing the mail over. A new phone was told that nothing was stranded, and would have asked again only after an hour. No mail was lost.

**Cause.** An owner needs the word of all but one relay of a cell, since saved mail is on two. The emptied store and the relay that never had the mail were two.

**Fix.** `Owing` says whether its sender's store is lost. Such a relay counts as the one that may be missing, unless all have given their word. That holds for letters and files (`takeoverOf`) and for answers (`HasAllAnswers`).

**Test.** `TestALostStoresWordEndsNoTakeover`.

**Cost.** While a former home has one lost store and one silent relay, new owners say "unknown", and mail after a break is marked `order_unknown`.

**Left.** A relay of 3.0.0 does not send `Owing`, so its lost store still counts.

# A plain start on a thin link earns a mark

Open.

**Who found it.** It was a lead in this journal, which the test below confirms.

**How it shows.** At 2 kbit/s, a message that waited for a phone is marked `may_repeat`, though the phone was never restored.

**Cause.** Mail waits 5 s for a second owner to answer the greeting, and the second handshake takes longer there. Until then the phone cannot tell that it is not an old copy.

**Not tried yet.** The wait could grow with the link's pace, which would delay the first mail of each such start.

**Test.** `TestKnownAPlainStartOnAThinLinkEarnsNoMark`.

# A plain start on a thin link earns a mark

A stated limit. The mark is true when it is given: the phone may be an old copy, and cannot know until a second owner has answered.

**Who found it.** It was a lead in this journal, which the test below confirms.

**How it shows.** At 2 kbit/s, a message that waited for a phone is marked `may_repeat`, though the phone was never restored.

**Cause.** Mail waits 5 s for a second owner to answer the greeting, and the second handshake takes longer there. Until then the phone cannot tell that it is not an old copy.

**Tried.** Adding two handshakes' time to the wait, on a thin link, held the message for 14 s, and it was still marked. The second answer comes about 16 s after the letter. A mark costs less than such a wait at every start.

**Test.** `TestOnAThinLinkOnlyMailThatBeatsTheSecondOwnerIsMarked`.

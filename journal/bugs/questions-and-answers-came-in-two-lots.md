# Her questions and their answers came in two lots

**Found by** an independent test of the pages (P12).

**How it showed.** A laptop that had been off showed all her questions and then all the answers, so a "yes" could not be matched to its question.

**Cause.** What she writes elsewhere and what her colleague writes come from different senders, and a conversation is in the order of coming.

**Fix.** A device that has siblings stores when each message was written, by the relays' time, and the local API gives that as `written`. The page merges her own messages with the others by it.
Each lot keeps its order, and nothing passes a message that has no such time, or that was written on this device. The read mark stops short of a message that is still below the view.

The device's own order stays, since read marks and paging rest on it. The sender's clock was not used: a slow one would move every answer above its question.

**Cost.** About ten bytes for each such message. Posts of several colleagues to a team are still shown in the order of their coming.

**Test.** `TestPeopleSeeQuestionsAndAnswersInTurnOnADeviceThatWasOff`, in a browser.

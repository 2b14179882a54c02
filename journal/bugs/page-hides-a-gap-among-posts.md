# The page hides a gap among posts

**Who found it.** An independent test of the chat page, with `cases/bug-client-page-hides-a-gap-among-posts`.

**The promise.** A device that lacks some of a sender's mail reports a gap (MSG-7).

**How it showed.** A restored phone lacked the second of three posts, which corrected the first. The device had found the gap. The page showed the other two posts with nothing between them, and the gap in no conversation.
Only the general banner of a restored phone was there, and that ends after a day.

**Cause.** `timeline.js` reads no gaps for a team. It shows them only in the private conversation with the sender, and a gap does not put that in the list.

**Fix.** Nothing says which conversation a missing message was in. So a team shows the gaps of all who may post to it, and a gap puts its sender's own conversation in the list.
That second part ends after a device's first 100 gaps, since a restored dispatcher can have 40,000.

**Test.** `TestAGapShowsAmongItsSendersPostsAndInHisOwnConversation`.

**Cost.** A team may say that posts may be missing where only private mail is.

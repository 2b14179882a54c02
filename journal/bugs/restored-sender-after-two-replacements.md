# A restored sender repeats mail after two replacements (open)

**Who found it.** The independent load check on the real programs, with every kind of fault, at seed 9202.

**How it showed.** 15 messages that a name's second phone had acknowledged came to its third, under their old ids and marked `late`.

**Cause.** The sender's backup held them for the first phone. The lost store then sealed them again for the second, in segments with fresh random drafts.
The restored store asks the owners about its own segments, which nobody acknowledged. They do have the second phone's acks, but nothing ties those to
the messages: ids are inside the seal, and a chain for a new phone names no predecessor.

**Why it is open.** These were weighed on paper, and none was built.

- To count the letters that an unknown chain has delivered would be right only if that chain came from this very backup. After two restores it may not, and unsent mail would be called delivered.
- Drafts that a backup can work out would let a thief make acks, and so recall mail.
- A signed note, by which a sender tells the owners which old segment a new one replaces, would work. It needs a new frame, rows that follow the mailbox, and a recount that follows notes.

**Test.** `TestKnownARestoredSenderRepeatsNothingAfterTwoReplacements`.

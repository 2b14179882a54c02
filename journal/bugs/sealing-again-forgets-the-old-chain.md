# Sealing mail again forgot its old chain

Covers mail-salvaged-sender-repeats-mail-to-a-replacement and mail-restore-between-two-replacements-repeats-texts.

**Who found it.** An independent test of the guards and endnotes, on the real programs.

**How it showed.** A replacement phone got a text, under its old id, that an earlier phone of its name had acknowledged. Either the sender's store was salvaged before it had
heard of the delivery, or it was restored between two replacements.

**Cause.** Both made the sender seal the text in a new chain, and drop the old one. A later recount asked only about the new chain, and a new phone knows no ids.

**The same cause also lost files,** as reading the code showed. If the old phone had a letter but not yet its attachment, a salvaged sender had no segment
by which to notice the replacement. The message stayed `saved`, and the new phone never got it.

**Fix.** A chain that ends for a replacement, a salvage or a damaged blob is retired: its headers are kept, without keys, with the positions of the messages that they carried.
Each recount asks about them and their claims too. A chain that ends because a copy of the process has used its numbers is not kept, since its acks are for other texts.

**Cost.** About 200 bytes of the sender's disk for each retired segment, until its messages are delivered, and a question for each segment and claim in a later recount.

**What is left.** If the damage takes the segment's own row, nothing names the segment, and the mail is sent again. For a file that a phone between two others had, see
[the endnote](restored-sender-after-two-replacements.md).

**Tests.** `internal/endpoint/retired_test.go`.

# Sealing mail again forgets its old chain (open)

Covers mail-salvaged-sender-repeats-mail-to-a-replacement and mail-restore-between-two-replacements-repeats-texts.

**Who found it.** An independent test of the guards and endnotes, on the real programs.

**How it shows.** A replacement phone gets a text, under its old id, that an earlier phone of its name had acknowledged. Either the sender's store was salvaged before it had
heard of the delivery, or it was restored between two replacements.

**Cause.** Both make the sender seal the text in a new chain, and drop the old one. A later recount asks only about the new chain, and a new phone knows no ids.

**Not tried yet.** The sender could keep each sound old segment until its messages are delivered, and ask about those too.

**Test.** `TestKnownASalvagedSenderRepeatsNothingToAReplacement` shows the first way.

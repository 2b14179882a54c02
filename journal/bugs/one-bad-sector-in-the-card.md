# One bad sector in the card locked all mail (REC3)

**Who found it.** A checked record of clients' requests under load and faults.

**How it showed.** With one sector of `card` zeroed, every command refused, and advised a restore or a replacement.

**Cause.** The card and the identity were each kept in one file.

**Fix.** Both have a second file. Each start and each backup mends whichever is missing or damaged, which also gives older folders theirs.
If both cards are lost, the error says to join with the pass again.

**Cost.** Two more small files.

**Test.** `TestOneBadOrMissingFileOfTheCredentialsCostsNothing`. `TestAJoinCutShortCanBeRepeated` now also leaves out `card.copy`, which a join writes last.

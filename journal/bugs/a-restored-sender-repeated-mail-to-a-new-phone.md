# N13, N23 and N33: mail came again after a restore and a replacement

**Cause.** An ack named a number in a segment. A cancel, a salvage or a new phone gave a message another number, and a
backup knew only the old one. Notes in later headers linked the two, but could not cover first mail, a second salvage, files,
or more than 64 starts.

**Fix.** A message keeps one id however often it is sealed, and owners keep acks by that id for 30 days. A restored sender
asks for them, and so does a new or restored phone. See [the outbox](../outbox.md).

**Tests.** In `internal/endpoint`: `TestFirstTextsBehindACancelledOneDoNotComeAgain`,
`TestTextsDoNotComeAgainAfterCancelsOfLaterOnes`, `TestTextsDoNotComeAgainAfterTwoSalvages`,
`TestACancelledTextOfABackupGoesToOnlyOneReplacement` and `TestARestoredSenderRepeatsNoFileAfterTwoReplacements` (N13),
`TestARestoredRecipientTakesNoTextFromItsGapAfterACancel` (N23), and `TestOldAcksFollowTheMailbox`, which has three burns
and a backup 80 starts old (N33).

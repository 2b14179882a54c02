# Damage made unsent mail look delivered

Rows OP1 and OP2. An independent test of backups and upgrades found both.

**How it showed.** A sender lost 8 KiB of `mail.db`, and a text that had never left showed as `delivered`. A folder of 2.1.0 that
had lost the row with its format was taken for new, and skipped its conversion. Its whole outbox then showed as `delivered`.

**Cause.** Nothing recorded a delivery. A message was called delivered if it had no waiting row.

**Fix.**

- The message's row says that it is delivered. Until then it has the salt of the id, so that this row and the text are enough to send it again.
- A message with no fate is sent again if its salt is left. Otherwise it is `abandoned`, which means that it may or may not arrive.
- A store with rows and no format is salvaged, and is given the earliest format that has such rows.
- A ledger of spans of positions has the delivered messages that are erased, and those of 3.0.0.

The same mistake was in three more places. A repeat under `--id` called a lost message delivered and erased. A post's tally dropped the
recipients whose rows were lost. The conversion from 2.1.0 left a message delivered when its stream's row was gone too.

**Cost.** The device's store has format 3, which 3.0.0 refuses. A waiting message takes 32 bytes more, and each delivery writes one more row.

**Tests.** `TestAMessageThatLosesAllItsProgressIsSentAndNotCalledDelivered`, `TestADamagedStoreOfRelease3CallsDeliveredOnlyWhatItCanProve`,
`TestAStoreWithRowsAndNoFormatIsDamagedAndNotNew`, `TestAnOldMessageWithNoSignOfItsFateIsNotCalledDelivered`,
`TestARepeatCallsAMissingMessageDeliveredOnlyIfItWas` and `TestAPostsTallyKeepsTheMessagesThatDamageHasTaken`.

| Also tried or considered | Why not |
| --- | --- |
| Write the fate into each row of 3.0.0 | The upgrade would need room for the whole outbox, and a full disk could no longer be opened to delete. |
| Doubt every file of a damaged store of 3.0.0 | Built first. A lost log made delivered photos `abandoned`, though it cannot hide a message. |
| Have `record.Claim` refuse any store with rows and no format | Built, and taken out. A relay's draft store has rows before its format, and its stamps already show its losses. |

**What cannot be known.** In a folder that was damaged under 3.0.0, a message stays `delivered` if the report does not name its rows and its recipient has
acknowledged it or a later one, or if the report has been forgotten. Such a folder keeps nothing that tells it from a true delivery.

# Two reports that could not be repeated (K9, K29)

A reading of this journal found both. Neither was fixed, and neither has a failing test.

**K9.** `Harsh` 409893 at 22ab5663 showed a phone's earlier message to itself [after a later one](../one-id-one-ack.md). Its cell was destroyed, and it was restored twice. The seed still fails at that commit.
Its story shows the cell destroyed twice, and a gap reported before each of the two messages. The cause has not been found.
A message whose place is not proved [is now marked](dates-passed-for-proof-of-order.md), which may cover it.

**K29.** Saved mail behind a thief's letters was [thought](../mailboxes.md) to come one letter for each round of notices, once its link had broken.
`TestSavedMailBehindAThiefsLettersComesTogetherAfterARestart` puts 21 saved letters behind 3,000 such ones. All come within 56 s.

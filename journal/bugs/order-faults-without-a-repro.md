# Two reports that were no faults (K9, K29)

A reading of this journal found both.

**K9.** `Harsh` 409893 at 22ab5663 showed a phone's earlier message to itself [after a later one](../one-id-one-ack.md). Its frames show why. Another store of that phone had taken the whole backlog, and the cell was then
destroyed with the acks. Single letters and acks came back to the new owners. Each of the two letters named a message whose ack had come back, while its own had not. So the phone took each, behind a gap, and the later came first.
Nobody in reach knew of the earlier one then, and to drop it could lose it. It is marked `late`, as `TestPiecesOfALostStoresMailComeMarkedAndBehindGaps` shows.

**K29.** Saved mail behind a thief's letters was [thought](../mailboxes.md) to come one letter for each round of notices, once its link had broken.
`TestSavedMailBehindAThiefsLettersComesTogetherAfterARestart` puts 21 saved letters behind 3,000 such ones. All come within 56 s.

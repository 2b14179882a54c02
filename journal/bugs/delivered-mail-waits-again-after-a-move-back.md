# Delivered mail waits again after its mailbox moves back

**Found** by an independent test of the core, on the programs of 3.0.0. No mail is lost, but the operator is told something false.

**How it shows.** 1,000 texts wait, and their mailbox moves to an added cell, where all are delivered. That cell is then retired while the
phone is off. After `publish --wait` and another 45 s, `status` counts over 600 of them as queued at each relay. `revoke` says that so many
letters wait, and that only the old phone can open those whose sender never returns. By reading, they also count against the quotas, and
are pushed to the phone again when it next connects.

**Cause.** The letters that were set aside come back with their mailbox. Their acks are then copied without dates (`store` in
`internal/relay/answersync/copy.go`), in the order of their ids. `endedBy` in `internal/relay/mailbox/answers.go` looks for an undated ack's
letter only among the first 64 of its queue. Comparing does not mend what all three owners still have, since `Holding` in `letters.go` says
"held" before it looks for an answer.

**Fix.** An undated ack that finds no letter in a long queue marks its pair, on disk. Housekeeping then looks each of that pair's letters up among the answers, 64 in a turn (`mailbox/undated.go`).

**Cost.** One more table. After a refill or a move, each queue of over 64 letters is read once more, at 6,400 letters a second. Letters that a 3.0.0 store already has in this state go only when their phone connects.

**Test.** `TestAcksWithoutDatesEndLettersAnywhereInAQueue`.

**Script.** `cases/bug-core-delivered-mail-waits-again-after-a-move-back`

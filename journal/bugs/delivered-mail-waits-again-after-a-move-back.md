# Delivered mail waits again after its mailbox moves back

**Open.** Found by an independent test of the core, on the programs of 3.0.0. No mail is lost, but the operator is told something false.

**How it shows.** 1,000 texts wait, and their mailbox moves to an added cell, where all are delivered. That cell is then retired while the
phone is off. After `publish --wait` and another 45 s, `status` counts over 600 of them as queued at each relay. `revoke` says that so many
letters wait, and that only the old phone can open those whose sender never returns. By reading, they also count against the quotas, and
are pushed to the phone again when it next connects.

**Cause, by reading.** The letters that were set aside come back with their mailbox. Their acks are then copied without dates (`store` in
`internal/relay/answersync/copy.go`), in the order of their ids. `endedBy` in `internal/relay/mailbox/answers.go` looks for an undated ack's
letter only among the first 64 of its queue. Comparing does not mend what all three owners still have, since `Holding` in `letters.go` says
"held" before it looks for an answer.

**Script.** `cases/bug-core-delivered-mail-waits-again-after-a-move-back`

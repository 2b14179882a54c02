# One stolen phone froze a cell

Covers IN1, IN2 and IN3. **Found** by an independent test with large input. The cases are `bug-input-one-phone-freezes-a-whole-cell`, `bug-input-questions-of-one-phone-stop-its-cell`
and `bug-input-old-acks-of-a-seized-relay-stop-its-cell`.

**How it showed.** 4,000 sealings of one text and 4,000 claims for it stopped all three owners when its ack came, and again after each restart. So did 300 questions about an id with 40,000 refusals.
500,000 made-up old acks of one subject stalled two relays for half a minute.

**Cause.** The quotas counted bytes. A peer could grow other counts without limit, and one turn of the loop went through a whole count, or the product of several.

**Fix.** Each turn is bounded whatever is stored. Limits on what devices upload come on top of that. They could not do the job alone: an owner must take what another hands on, since that may have been saved
before there was a limit.

| Place | Now | Rows in the longest turn before, at n and 10 n |
| --- | --- | --- |
| An ack of many sealings | 64 go in a turn. A device may upload 64. Claims hear only of a message's first and last. | 2,009 and 164,410 (n = 40) |
| The claims of a message, a blob, a name, a sender or the relay | Lists are sorted, so one goes without a search, and are swept 256 at a time (`claims/sweeps.go`). A message may have 256, and a relay a million. | in the row above |
| Refusals of one id | Nothing lists them. A dispute reads the one that it names. No device needed them in a `Reply`, and a relay now wants a refused letter. | 6,528 and 64,128 (100) |
| Questions that wait for a survey | The reply is made in the link's own turn. It is held only for a survey that runs: 256 for each of 8. | |
| Old acks of one subject | One relay's word stores 32. A question reads 256, and its reply is partial if there were more. | 2,425 and 24,025 (300) |
| The chain behind a false signature | It is found and deleted 1,024 letters at a time, from its end. | 4,510 and 45,024 (1,500) |
| Which old answers a queue names | It is listed 1,024 letters at a time, and kept up to date, not made afresh. | 1,520 and 15,034 (1,500) |
| Stretches in a leap | Past 1,024, all days are walked instead. | 2,526 and 16,026 (1,500) |
| Void letters before a queue's first sound one (new) | 512 are passed in a turn, and each only once. | 1,533 and 10,542 (1,000) |
| One answer, signed again with ever new serials (new) | Its stretches took disk without limit. They now count as answers, and a key keeps 65,536 when those are counted. | |

**Cost.** One more look into the queue for each upload. Housekeeping, and holding a blob with many claims, take a millisecond more for each 256 claims.
An answer that a waiting letter names is now kept even while the answered letter waits too.

**A second pass.** Some work still went through all claims or files in one turn: a courier's lists, `TellSenders`, `BlobFailed`, a pouch's reply, and the blob store's housekeeping and clearing of room.
It now goes through `relay/sweep`, or looks at a stated number. With 1,000 and 10,000 claims on one file, its loss wrote 1,001 and 10,001 rows in a turn, and now writes 257.
`TestPassesOverClaimsAndFilesGoInShortTurns` also counts allocations and looks at the clock.
`turns_room_test.go` has `TellSenders`, a pouch's reply, the clearing, the weeding, `Purged`, `GiveUpRoom` and disputes. All but the last were seen to fail with their bounds lifted, and a dispute has no bound to lift.

After a disk fault, a relay also searched all the claims whose files had failed in one turn. It now keeps their counts by mailbox and sender. That search touched no rows and allocated nothing, so `TestShortClaimsAreCountedByMailboxAndSenderWhateverTheirNumber` counts the entries that are walked in its place.

**What is left.** Made-up old acks that are already stored stay, and make replies about their own subject partial.

**Read and left alone,** since each has a limit: `cards`, `adoption`, `census`, `pouches`, `answersync`, `keyring`, and the blob store's stages and readers.

**Tests.** `turns_test.go` in `internal/relay`, and in its `mailbox`, `legacy` and `deliver`. They count the rows that a turn touches, not its time. Each failed before the fix.
The first case was also run with relays of 3.0.0 until they froze. Restarted with the fix on those stores, all three answered, and delivered at once.

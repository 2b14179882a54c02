# A repeat on the standby arrived twice

Row REC2. An independent check of a record of clients' requests found it.

**How it showed.** A script repeated its last `send --id` on a standby whose backup was from before the send. Each order arrived twice, with two ids and no mark.

**Cause.** Only the sender's store knew the key. A message's id covers a random salt, its time of writing and its files' random keys, so the standby made another.

**Fix.** The recipient tells. A send under a key has the field `Once`, with a tag that every copy of the device derives. The recipient keeps a hash of that tag and of what the message says, and
acknowledges a second such message without showing it. It fetches the repeat's files, since the first ones may never have left. Each takes the first one's place if it has the hash that both messages gave.

**Cost.** A send under a key takes 10 bytes more, and 16 for each file. Its recipient keeps one more small row for half a year. A repeat crosses the network again, files and all.

**A second fix.** A recipient that had been restored or replaced lacked that row, and showed the repeat with no mark. It now also leaves a mark with its owners for each such message (`inbox/keymarks.go`).
A restored one hides the repeat and reports its gap. That costs one more ack for each message with a key, and one question for each that a restored sender writes to such a recipient.
At first the marks went by pouch too, where they halved the acks of a trip. They now wait for a link. They also cut a flooded cell's rate, so all but a few wait half a minute. [Roll calls](a-standby-started-a-second-roll-call.md) have their own fix.

**What cannot be had.** Suppose that the recipient no longer has the first text, and yet hides a repeat and shows any other text under that key. Whoever holds all that the two ends use for this
can restore the sender, send a guess, and see whether it is shown. So that behaviour is itself a test of a guess. Hiding both texts would lose saved mail, and showing both is no longer once.

- With the recipient's own secret in the hash, that takes both phones and the key. We chose this, since no single seized phone can test anything, even with a relay's recording.
- A new phone has no secret of the old one, so the sender's phone and a relay would be enough. It therefore shows either text, marked `may_repeat`.

A recipient that runs 3.0.0 shows the repeat. So does a restored one whose owners lack the mark, because it is over 30 days old or had yet to leave.

**Tests.** `TestASendThatIsRepeatedOnAStandbyArrivesOnce`, `TestAPhotoThatAStandbySendsAgainArrivesOnceAndTrue`, `TestAPostThatAStandbyRepeatsReachesEachMemberOnce` and `TestAKeyThatItsSenderHasForgottenServesAgain`; `TestARecipientThatHasLostItsStoreKnowsAStandbysRepeat`.

| Also considered | Why not |
| --- | --- |
| Derive the salt and the files' keys, so that both copies make one id | Relays see ids. A recording and the sender's phone would test a guess at any text. |
| Have relays keep an ack of the hash | The same. |
| Put the text into the tag, and compare tags alone | A thief of the sender could send another text under a saved message's tag, and so recall that. |

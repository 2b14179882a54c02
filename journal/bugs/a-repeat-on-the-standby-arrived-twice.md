# A repeat on the standby arrived twice

Row REC2. An independent check of a record of clients' requests found it.

**How it showed.** A script repeated its last `send --id` on a standby whose backup was from before the send. Each order arrived twice, with two ids and no mark.

**Cause.** Only the sender's store knew the key. A message's id covers a random salt, its time of writing and its files' random keys, so the standby made another.

**Fix.** The recipient tells. A send under a key has the field `Once`, with a tag that every copy of the device derives. The recipient keeps a hash of that tag and of what the message says, and
acknowledges a second such message without showing it. It fetches the repeat's files, since the first ones may never have left. Each takes the first one's place if it has the hash that both messages gave.

**Cost.** A send under a key takes 10 bytes more, and 16 for each file. Its recipient keeps one more small row for half a year. A repeat crosses the network again, files and all.
Someone with both phones, who also guesses the key, can test a guess at a deleted text. One phone is not enough.

**What is left.** The repeat still shows twice at a recipient that runs 3.0.0, or that lacks the first message's row after a restore or a replacement. The standby shows its own id for the message.
A roll call that is started again on a standby is a new roll call.

**Tests.** `TestASendThatIsRepeatedOnAStandbyArrivesOnce`, `TestAPhotoThatAStandbySendsAgainArrivesOnceAndTrue`, `TestAPostThatAStandbyRepeatsReachesEachMemberOnce` and `TestAKeyThatItsSenderHasForgottenServesAgain`.

| Also considered | Why not |
| --- | --- |
| Derive the salt and the files' keys, so that both copies make one id | Relays see ids. A recording and the sender's phone would test a guess at any text. |
| Have relays keep an ack of the hash | The same. |
| Put the text into the tag, and compare tags alone | A thief of the sender could send another text under a saved message's tag, and so recall that. |

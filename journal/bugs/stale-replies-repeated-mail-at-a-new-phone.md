# Replies from before a phone's end repeated its mail

**Who found it.** Seed 9 of `TestJourneys`, as soon as `checkOnceByName` [had lost its excuses](checks-forbade-true-marks.md).

**How it showed.** A camp's member sent 64 delivered messages again to their recipient's new phone, which showed them with no mark.

**Cause.** A pouch had asked the owners about those acks while the old phone still had the name. Owners send no card for a present key. The replies came back after the replacement, and passed for answers
about a former phone. Their acks could not be checked, and so counted as none.

**Fix.** A reply with an ack of the addressed key, and no card for it, is no reply. The owners are asked again. **Cost.** One more trip.

**Test.** `TestRepliesFromBeforeAKeysEndDoNotSayThatItHadNothing`.

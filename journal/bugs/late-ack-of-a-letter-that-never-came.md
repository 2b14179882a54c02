# An owner that missed a letter too never asks about its late ack

**Who found it.** An independent test of [the fix for late acks](late-acks-waited-for-the-full-comparison.md), on the real programs.

**The promise.** B2: saved mail arrives exactly once.

**How it showed.** One owner was cut off for about 10 s. Meanwhile two texts were saved, their sender stopped, and a phone took them and was replaced.
The cut healed, and 50 s later another owner stopped. The new phone got both texts again, marked `may_repeat`. Texts and photos that were saved before the cut did not come again.

**Cause.** The letters and their acks arrive behind the cut, after the key has ended. The owner refuses the letters, and does not count the acks.
`AnswerChanged` in `relay/replicate/changes.go` asks the cellmates only by offering a queue, and this owner has none. So the acks wait for the full comparison of every ten minutes.

**Fix.** An owner that keeps such an ack goes through that shard of both cellmates' answers within 10 s, without waiting for an offer (`relay/answersync/recount.go`). That needs no letter.

**Cost.** One comparison of that shard with each cellmate, at most every 10 s.

**Test.** `TestAnOwnerThatMissedLettersSoonCountsTheirLateAcks`.

**Script.** `cases/bug-core-late-ack-of-a-letter-that-never-came`.

## An ack that one cellmate has offered

That fix passed over an ack that had one witness, on the ground that the other cellmate's offer would follow. It does not, if that one's link never ended. And it vouches for the first one's page only if its own is the same, which one newer answer spoils.
With those two conditions, the new phone got the mail again in six of six seeds, once the offering cellmate had stopped.

**Fix.** Such an ack starts the same comparison. That costs a new store at most one more pass through the shards of replaced phones.
The dropping of an uncounted ack starts one too, which finds nothing and changes nothing, so that stays.

**Test.** `TestAnOwnerSoonCountsLateAcksThatOnlyOneCellmateHasOffered`.

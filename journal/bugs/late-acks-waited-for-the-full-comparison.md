# Acks that came behind a short cut went uncounted for ten minutes

**Who found it.** `mail-cut-then-crash-repeats-texts-to-a-new-phone`, in 6 of 24 runs on a busy machine.

**How it showed.** One owner was cut off while a phone took its mail and was replaced. The cut healed, and 45 s later another owner stopped. The new phone got all ten texts again, marked `may_repeat`.

**Cause.** The cut was too short to end the owners' links. So the acks arrived behind it, after their key had ended, and did not count. Only a new link, or the full comparison of every ten minutes, had the cellmates say that they counted them.

**Fix.** An owner that keeps an ack without counting it offers that sender's letters to its cellmates in its next round. Each answers with the ack that it counts.

**Cost.** One more manifest for each such queue.

**Test.** `TestAnOwnerThatGetsAcksTooLateSoonCountsThemOnItsCellmatesWord`.

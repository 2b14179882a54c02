# A stand-in flooded a link that had slowed

**Found by** `TestACallPassesOtherSendersAtAStandIn`, which failed in 8 of 24 seeds. An unrelated change made seed 1 one of them.

**How it showed.** A desk's cell was down, its link had fallen to 30 kbit/s, and a hundred senders wrote to it. A call for help waited behind 12 s of their mail.

**Cause.** The desk asked each stand-in for a second's worth of calls at the rate that it had last measured. That was the quick link's, so it asked for 64.

**Fix.** It starts with two. Each call that comes promptly earns one more, and a late one halves what is earned (`askForCalls` in `endpoint/standin`).

**Cost.** On a quick link, a crowd of senders takes about five more round trips to be let in.

**Test.** The same one, which now passes all 24 seeds.

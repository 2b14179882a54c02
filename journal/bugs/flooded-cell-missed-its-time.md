# A flooded cell missed its time on some seeds

**How it showed.** `TestAFloodedCellKeepsItsRateAndServesQuietSenders` gives 6,000 texts 35 s, on cores that take 1 ms for a frame, and a quiet sender's text 1.5 s.
It passed on its own seed with 2 s to spare, and failed on about one in twelve others.

**Cause.** We counted each relay's frames by kind, for every two seconds. Four things wasted them, or made the quiet sender wait.

1. Senders retry in the first second, before any relay has said that it is overloaded. Those 3,000 uploads and up to 4,000 offers waited in line until their
   letters were delivered. Each then went to three owners, and brought back three acks for every letter.
2. Every sender had then used two ways, so every ack went back twice.
3. An owner that is flooded from other cells has no line of its own, and does not know that it is overloaded. It took acks that it had not yet read for missing, and
   sent notices. Those brought 38,000 repeated acks on one seed, which put it further behind.
4. A quiet sender was first in line, but waited for the next echo, and then behind a full window at a slow owner.

**Fix.** Each step was added to those before it. The times are the flood's, in seconds.

| Step | One cell | Three cells |
| --- | --- | --- |
| Before, seeds 1 to 8 | 31.0 to 36.2 | 20.6 to 28.4 |
| No second copy of an ack in an overload | 31.3 to 35.6 | 19.4 to 28.7 |
| An entry relay that has a retried upload's ack shows it itself | 29.0 to 32.9 | the same; 34.5 on seed 17 |
| A device whose answers come twice gets only its own ration of notices; seeds 1 to 40 | 26.7 to 33.8; 38.4 on seed 106 | 19.9 to 25.8 |
| Offers are answered at the entry too | 30.8 on seed 106 | |
| The least window is halved in an overload; seeds 23 to 38 | 25.2 to 29.8 | 18.5 to 25.1 |
| Twenty quiet requests a second pass a full window; the same seeds | 25.5 to 30.2 | 18.8 to 24.7 |

The last step took the quiet sender's worst wait on those seeds from 1.5 s to 1.1. The halved window was meant to do that, and did not.
It raised the rate instead. None of these was measured on real machines.

**Tests.** That one, `TestADeviceWhoseAnswersAreOnlyUnreadGetsFewNotices` and `TestAFewQuietSendersPassAFullWindowInAnOverload`.

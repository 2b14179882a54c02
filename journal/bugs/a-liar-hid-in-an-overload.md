# A liar hid in an overload, and kept the lead

Found by reading, and then shown by a test.

**Cause.** Once two home relays have sent `SlowDown`, a device excuses the delays of each that has. In a true overload a lying lead need only say the same. It could then sit on each upload, look-up or claim for 32 s.
When a retry through another relay succeeded, that was excused too, so the liar led the next upload as well.

**Fix.** An honest relay serves quiet senders first, and busy ones in turn, so it keeps answering. The device now waits 4 s, and each answer earns the relay one second more, up to the 32 s.
If another relay then answers first, the lead takes an ordinary miss. If the others prove slow too, the device adds twice their time to its patience, for five minutes. Patience also doubles with each try.

| Also considered | Why not |
| --- | --- |
| Only count the miss after 32 s | A liar answers after 31. |
| A flat 4 s | A busy sender's retry would win by the head start of a quiet one, so its lead would move all the time. |
| Learn patience from the lead's delay | A liar would double it with each upload. |

**Cost.** When every relay takes 5 to 25 s, a sender makes one or two retries in four minutes. We also ran `TestQuietSendersDoNotWaitForARelayThatLagsInAnOverload` for 25 s in place of 10, so that busy senders' waits grow long:

| Seeds 1 to 5 | Messages a second | Quiet senders' p99, s |
| --- | --- | --- |
| Before | 1,410, 1,291, 1,486, 1,509, 1,427 | 0.79, 0.90, 0.41, 0.40, 0.75 |
| After | 1,410, 1,329, 1,486, 1,505, 1,426 | 0.90, 1.47, 0.41, 0.40, 0.99 |

So the rate is the same, and the p99 is worse in three seeds of five. It has not been timed on real programs.

**Tests.** `TestALiarCannotHideInAnOverloadAndKeepTheLead`, and `TestAnOverloadThatSlowsEveryRelayAlikeCostsFewRetriesAndNoLead` for the cost.

**What is left.** While a true overload lasts, a lying lead can still add up to 4 s. It can add up to 32 s for a device that sends more than one letter a second, if it keeps answering as often.
An honest relay can look the same. A claim goes through another relay after 4 s, but never moves the lead.

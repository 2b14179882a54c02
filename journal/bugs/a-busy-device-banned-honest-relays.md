# A busy recipient banned honest relays during a large flush

Covers S3.

**How it showed.** Two senders flush 6,000 queued messages each, a tenth with a file and a tenth long. With cores to spare 2.1.0 took 8,000 and 24,000 without fault. With all six programs on one
core it closed a link in five runs of five, three times with a ban.

**Cause.** A relay is charged for the bytes that it brings, and paid as the device looks at each frame. But the real host counted bytes as it decoded them, a whole buffer ahead of
the frames that it had handed over. A busy device therefore always held a debt against its lead. The time to pay, once begun, ran on though that debt was paid, and then judged whichever
debt was open at its end. The simulation counts bytes frame by frame, and so never showed it.

**Fix.** A frame's bytes count when it is handed over (`live/decoder.go`), and the time to pay ends with the debt (`links/grant.go`).

| On one core | Runs that closed a link |
| --- | ---: |
| 2.1.0 | 5 of 5 |
| 2.1.0, with the time to pay ended | 1 of 4 |
| 2.1.0, with both changes | 0 of 4 |
| The new inbox, with both | 0 of 4 |

The first guess was the letters that the old inbox dropped behind a large body. The third row shows that they were not needed for it.

**Tests.** `TestARelayThatPaysForEachReadIsNeverBanned`, `TestAFramesBytesCountOnlyOnceItIsHandedOver`.

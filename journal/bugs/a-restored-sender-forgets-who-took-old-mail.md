# A restored sender forgets which of her devices took old mail

**Open.** `Households` fails with "delivered before it joined" at a rare seed, such as 42000131 at 5a5de8f3.

**Cause.** A new device gets mail from before its card only if the owners say that none of her devices has taken it. The sender asks by the ids of its copies.
A backup may be from before the copy that her second device took. Each copy has a random salt, so the restored sender cannot work out that id, hears "untaken", and gives the message to her third device.

**What it costs.** That device is hers by the desk's card, and the message is marked `order_unknown`. A thief of the enroller gains this mail only if its sender is restored, from a backup that shows it as undelivered.

| Try | Result |
| --- | --- |
| After a restore, ask only once a look has found all her devices | Built, and removed. It passed the scripted case only because the second device was on, and acknowledged the new copy in time. With that device dead, the storm failed as before. |
| Derive a copy's salt from the sender's key | Not built. Whoever seizes that key could test a guess at a deleted text against its id. |
| Send no old mail from before a restore | Not built. If her earlier devices are lost and never took it, a saved message would be lost. |

**Test.** `TestKnownARestoredSenderGivesANewDeviceNoOldMailThatAnotherHasTaken`.

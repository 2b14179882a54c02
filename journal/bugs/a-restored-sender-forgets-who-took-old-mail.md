# A restored sender forgets which of her devices took old mail

**Fixed.** `Households` failed with "delivered before it joined" at a rare seed, such as 42000131 at 5a5de8f3.

**Cause.** A new device gets mail from before its card only if the owners say that none of her devices has taken it. The sender asks by the ids of its copies.
A backup may be from before the copy that her second device took. Each copy has a random salt, so the restored sender cannot work out that id, hears "untaken", and gives the message to her third device.

**What it costs.** That device is hers by the desk's card, and the message is marked `order_unknown`. A thief of the enroller gains this mail only if its sender is restored, from a backup that shows it as undelivered.

| Try | Result |
| --- | --- |
| After a restore, ask only once a look has found all her devices | Built, and removed. It passed the scripted case only because the second device was on, and acknowledged the new copy in time. With that device dead, the storm failed as before. |
| Derive a copy's salt from the sender's key | Not built. Whoever seizes that key could test a guess at a deleted text against its id. |
| Send no old mail from before a restore | Not built. If her earlier devices are lost and never took it, a saved message would be lost. |
| Derive it from the lead's salt | Not built. A copy's label has a time and a nameplate that may differ, and the sender never hears of a device that is revoked. |
| **Leave a mark with the sender's own relays** | Built. When a copy of old mail is delivered, the sender leaves a mark, as for a cancel. A store that has gone back asks for it, and then shows the message as delivered. |

Only a copy that was made after its lead's check leaves a mark, so a text costs no more. If the lost store never heard of the delivery, or ended before its mark was stored, the new device still gets the message, marked `order_unknown`.

**Test.** `TestARestoredSenderGivesANewDeviceNoOldMailThatAnotherHasTaken`.

# A new device got mail whose ack the sender had yet to read

**Who found it.** A review of people's devices, with restores and short commands.

**How it showed.** A sender stopped once a text was saved, or was restored to that moment. Her phone took the text. Ten minutes later
she got another device. When the sender next ran, it sent that device the text. A stolen enroller's device would have had it too.

**Cause.** Catching up covers mail that none of her devices has taken, and went by what the sender knew. At a start, the look-up that
finds the device could end before the ack came.

**First fix, since removed.** For two seconds and four round trips after a device connected, catching up stopped at such a message. An ack that came later
was too late, as when her first device's cell was down.

**Fix.** No time stands for that word any more. The sender asks the owners of each of her other devices about the old messages, and copies one only when two
owners of each have no ack of it. One true ack from any owner is enough against. Newer mail waits three seconds and eight round trips for a reply.
After that the old mail is put off, which is stored, and follows marked `order_unknown`.

A text whose ack has come counts as taken even if its files have not, unless that device is gone.

**Cost.** One round trip for each 16 old messages. While a flat phone's whole cell is down, her laptop gets none of the mail from before it joined.

**Tests.** `TestANewDeviceGetsNoMailWhoseAckWaitsAtTheRelays`, `TestANewDeviceGetsNoMailWhoseAckIsOutOfReach` and `TestANewDeviceGetsHundredsOfUntakenMessagesInOrder`.
`TestHouseholds` no longer excuses a restored sender that does this. It accepts mail from before a device's card behind later mail, if that is marked.

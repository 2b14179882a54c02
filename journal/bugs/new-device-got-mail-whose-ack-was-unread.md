# A new device got mail whose ack the sender had yet to read

**Who found it.** A review of people's devices, with restores and short commands.

**How it showed.** A sender stopped once a text was saved, or was restored to that moment. Her phone took the text. Ten minutes later
she got another device. When the sender next ran, it sent that device the text. A stolen enroller's device would have had it too.

**Cause.** Catching up covers mail that none of her devices has taken, and went by what the sender knew. At a start, the look-up that
finds the device could end before the ack came.

**Fix.** For two seconds and four round trips after a device connects, catching up stops at such a message.

**Still open.** An ack that comes later is too late, as when her first device's cell is down. The sender needs two owners' word that
there is no ack. It must not hold up new mail for that, so the old mail would have to follow it, marked as late.

**Test.** `TestANewDeviceGetsNoMailWhoseAckWaitsAtTheRelays`, and `TestKnownANewDeviceGetsNoMailWhoseAckIsOutOfReach`.

**Cost.** That wait, for a device that is found just after a start while her mail is undelivered.

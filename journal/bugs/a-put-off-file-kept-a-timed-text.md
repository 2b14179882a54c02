# A file that was put off kept a timed text on her phone

**Fixed.** An independent test of the clients found it.

**How it showed.** Her phone had a fetch limit. A timed text with a larger file went from her laptop and from its recipient, and stayed on the phone.

**Cause.** A life waits for the message's files. With one device the sender sees that the message is undelivered. With two, the other's ack hides it.

**Fix.** On a device that has siblings, a file that the limit puts off holds no life back (`lifeWaits` in `inbox/messages.go`). Asking for the file stops the life until it has come.

**Cost.** She must ask for such a file within the message's life, or read it on her other device.

**Test.** `TestAFileThatOneOfHerDevicesPutsOffKeepsNoTimedTextThere`. Script: `v5-client-timed-text-stays-on-her-metered-phone`.

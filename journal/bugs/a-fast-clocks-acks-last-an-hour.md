# A fast clock's acks last an hour

**Who found it.** An independent test of the fixes to mail.

**Promise.** MSG-3: relays keep acks for 30 days. BAK-4 and MSG-7: a restored device names each gap, or says that there may be one.

**How it shows.** A laptop in a camp boots with a clock that is three days fast, and takes an order by stick. Its sender sees `delivered`.
The laptop later connects with the right time, and is then restored from an earlier backup. It lacks the order, and reports no gap.

**Cause.** With no link, `answers.sign` takes an answer's day from the device's own clock. `TakeAnswer` pins one that is over a day ahead, and `reviewPins` drops it within the hour, once the key has a newer one.
The device has forgotten it by then. By reading, the mark of a cancel goes the same way, and a new phone can be given such mail again.

**Script.** `cases/bug-order-a-fast-clocks-acks-last-an-hour`.

Open.

# A slow clock has a standby's repeat shown again

Open.

**Who found it.** An independent test of the core, by reading for uses of a sender's clock.

**The promise.** B2 and MAIL-8: the recipient acknowledges a restored device's repeat of `send --id`, and shows nothing new.

**How it showed.** A laptop's clock was 200 days slow, as after a flat battery. Its standby had the right time, and repeated an order seconds later. The order came twice, with no mark.

**Cause.** `absorbResend` in `endpoint/inbox/resends.go` takes a message for a new use of its key if it was sent 150 days after the first. It goes by `SentMs`, which is the sender's own clock.
By the same line, a first send under a fast clock should hide a new message that rightly uses the key again. That was not tried.

**Script.** `cases/bug-core-slow-clock-shows-a-standbys-repeat`.

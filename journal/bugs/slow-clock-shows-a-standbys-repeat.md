# A slow clock has a standby's repeat shown again

**Who found it.** An independent test of the core, by reading for uses of a sender's clock.

**The promise.** B2 and MAIL-8: the recipient acknowledges a restored device's repeat of `send --id`, and shows nothing new.

**How it showed.** A laptop's clock was 200 days slow, as after a flat battery. Its standby had the right time, and repeated an order seconds later. The order came twice, with no mark.

**Cause.** `absorbResend` in `endpoint/inbox/resends.go` takes a message for a new use of its key if it was sent 150 days after the first. It goes by `SentMs`, which is the sender's own clock.
By the same line, a first send under a fast clock hid a new message that rightly used the key again, and so did a second send under a slow one. A scripted test confirmed the latter.

**Script.** `cases/bug-core-slow-clock-shows-a-standbys-repeat`.

**Fix.** The recipient notes when the first message was written by the relays' time or, if no relay timed it, when it came (`mayBeResentAs`). Where those times prove nothing, the senders' clocks must agree with them. Otherwise the message is shown, marked `may_repeat`.

**Cost.** Eight more bytes for each keyed message. A repeat that would have been hidden is marked if it took over 150 days to come, and no relay timed it.

**Tests.** `TestAKeyServesAgainOnlyOnceItsSenderHasForgottenIt` and `TestARepeatIsMarkedIfOnlyItsSendersClocksCallItNew`.
The first replaces `TestAKeyThatItsSenderHasForgottenServesAgain`, which had a slow clock stand in for half a year, and so required this bug. The new one lets the time pass.

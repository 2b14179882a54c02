# Dials through an app's own dialer had no limit (N30)

**Who found it.** The lab's `thin-roster`, run to check another fix.

**How it showed.** One or two of nine devices at 2 kbit/s that came back from a break missed the minute, in 8 of 10 runs of recent commits. Those whose times we read took up to 85 s. 2.0.0 passed 5 of 5.

**Cause.** dc75803 moved a dial's limit from the device to the system's dialer, so that it would not cut off a proxy. `Options.Dial` replaces that dialer, and the lab sets it. Its dials to
blocked relays stay open, and the kernel's repeats fill the link. The programs and package `mobile` use the system's dialer.

**Tried.** With the limit put on every dialer, 4 of 4 runs passed, in at most 29 s. We did not keep that: an app's dialer may go through Tor or a proxy of its own, and would then never connect
within the 3 to 5 s.
An option by which the app says which kind it has was weighed too. Whichever way its default went, some app that works today would fail.

**Fix.** Such a dial gets the limit, or twice what the last one that succeeded took, if that is more. After a timeout one dial at a time has no limit, so a slow dialer shows how slow it is.
On a blocked thin link that leaves one dial repeating its first packet, where all did.
Two runs of `thin-roster` then passed, with the last device back from its break holding the roster after 35 and 26 s. One of 2.1.0 beside them failed, at 84 s.

**Tests.** `appdial_test.go` in `egress`.

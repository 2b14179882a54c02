# Dials through an app's own dialer have no limit

**It is open.** It is new since 2.0.0.

**Who found it.** The lab's `thin-roster`, run to check another fix.

**How it showed.** One or two of nine devices at 2 kbit/s that came back from a break missed the minute, in 8 of 10 runs of recent commits. Those whose times we read took up to 85 s. 2.0.0 passed 5 of 5.

**Cause.** dc75803 moved a dial's limit from the device to the system's dialer, so that it would not cut off a proxy. `Options.Dial` replaces that dialer, and the lab sets it. Its dials to
blocked relays stay open, and the kernel's repeats fill the link. The programs and package `mobile` use the system's dialer.

**Tried.** With the limit put on every dialer, 4 of 4 runs passed, in at most 29 s. We did not keep that: an app's dialer may go through Tor or a proxy of its own, and would then never connect
within the 3 to 5 s. A fix must let the app say which kind it has.

**Test.** `TestKnownAnAppsOwnDialerIsGivenTheDialsLimit`.

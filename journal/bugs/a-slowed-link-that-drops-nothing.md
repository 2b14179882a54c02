# A link that slows and drops nothing holds a minute of bytes

**It is open.**

**Who found it.** `fleet-mixed-window` at 0.05, on links shaped above TCP. One of 20 devices at 2 kbit/s missed the minute in two runs of three, at 60.5 and 66 s.

**Cause.** Those links hold 16 KiB for each connection, which is over a minute at that rate. Traces showed queues of up to 101 s. After the fall, texts still go by three ways at the quick link's pace, up and down.
Each mirror then adds a whole roster, which is 15 s, and is asked again when its answer is late. Nothing can pass such a queue, and the device's timers allow for 30 s.

**Tried.** [Slowing the dials](a-slowed-link-was-swept-as-a-quick-one.md) mended the same workload on links that carry packets, but not this.

**Not tried.** Polling one mirror at a time on a thin link, and bounding what may be in flight by what 2 kbit/s drains in the minute.

**Test.** `TestKnownALinkThatSlowsUnderMailGetsTheRosterInAMinute` shows the uplink's part.

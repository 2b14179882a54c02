# A phone never tunnels to its stand-in

**Open.** An independent test of the core found it, with `cases/bug-core-stand-in-is-never-reached-by-a-tunnel`.

**How it shows.** Her cell is down, and her network blocks the stand-in's cell. She is connected to a third cell, which reaches the stand-in. A text to her is still `queued` after 150 s on the real programs, and undelivered after ten minutes in the simulation.
Her phone says that it receives nothing, but the sender is told that it is enough to be connected. Nothing is lost.

**Cause.** `Service.dial` in `standin/listen.go` uses only `Links.DialGuest`, which dials directly. A home relay is also reached by a tunnel.

**What was tried.** No fix, for lack of time. A stand-in should be reached by every way that reaches a home relay.

**Test.** `TestKnownAPhoneReachesItsStandInByATunnel`. It passes without the block.

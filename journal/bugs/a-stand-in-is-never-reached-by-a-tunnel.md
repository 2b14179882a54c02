# A phone never tunnels to its stand-in

**Fixed.** An independent test of the core found it, with `cases/bug-core-stand-in-is-never-reached-by-a-tunnel`.

**How it shows.** Her cell is down, and her network blocks the stand-in's cell. She is connected to a third cell, which reaches the stand-in. A text to her is still `queued` after 150 s on the real programs, and undelivered after ten minutes in the simulation.
Her phone says that it receives nothing, but the sender is told that it is enough to be connected. Nothing is lost.

**Cause.** `Service.dial` in `standin/listen.go` used only `Links.DialGuest`, which dials directly. A home relay is also reached by a tunnel.

**Fix.** Every second try for a stand-in is a tunnel, each through the next relay that the device reaches directly. A tunnel that is not yet welcomed gives way to the search for a roster, or its carrier could hold that up.

**Test.** `TestAPhoneReachesItsStandInByATunnel`, and the script.

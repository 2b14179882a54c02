# `recover` overlooked the slowest owner's mail

**Who found it.** `TestALiarCannotHaveDeliveredMailRecovered`, when another change moved its seed.

**How it showed.** Mail that only one relay had was not reported, and the command exited with 0.

**Cause.** If the other two owners' pages came first, the recovery had passed that letter, and dropped it without a note.

**Fix.** It counts as unconfirmed, whenever it comes. That costs nothing. The same test shows it.

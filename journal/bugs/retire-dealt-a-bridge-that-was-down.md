# `retire` dealt a reserve bridge that was down (U14)

**Found by** a fortnight's use. It went into 39 deals with no warning, though another was up.

**Cause.** The choice went by gates alone.

**Fix.** `retire` calls the reserve, prefers a bridge that is up, and warns of each that is down. Someone who watches the desk's network sees those calls, as with `bridges`.

**Test.** `TestAReserveThatIsDownIsPassedOver`.

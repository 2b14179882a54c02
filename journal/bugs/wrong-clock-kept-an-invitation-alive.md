# A desk's wrong clock kept an invitation alive

Covers `trust-desks-wrong-clock-keeps-an-invitation-alive`.

**Who found it.** An independent test of the operator's tools.

**How it showed.** `redeem`, on a laptop whose clock was a month behind, granted an expired invitation and cut off the name's phone. `invite`, with a clock a year ahead,
made one that lasted 379 days.

**Cause.** Only the desk's clock decided, and nothing checked it.

**Fix.** `redeem` listens only at relays whose clocks are within an hour of its own. If there is none it says why, and keeps trying. `invite` fails unless one agrees.
One is enough, so that relays with wrong clocks cannot stop enrolment.

**Cost.** One more round trip for each link of `redeem`, and one more visit to the relays for `invite`. Nobody can join through a desk whose clock is over an hour out.
An invitation can still last up to two hours too long. A clock that jumps while `redeem` runs is seen within 10 s.

**Weighed and not made.** The roster's date as a floor: it is days old, and a misdated roster would end every invitation.

**Tests.** `TestADeskOpensOnlyAtRelaysThatAgreeOnTheTime` and `invite-clock.txtar`.

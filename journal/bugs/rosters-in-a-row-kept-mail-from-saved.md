# Rosters in a row kept a text from showing as saved (RS6)

**Found by** an independent test of the roster's paths, with a blocked mirror and a roster every 25 s.

**Cause.** A new roster counted as a break in the link, which began the silent mirror's 40 s again.

**Fix.** The tries that are under way run on through a new roster, which only has the roll called again. They begin afresh if it adds a mirror, or if a relay that it adds or moves is still silent when they end.
The first fix had still begun a dead relay's 14 s again, so rosters that came faster than that held `saved` back.

**Tests.** `TestRostersInARowDoNotProlongTheWaitForASilentMirror`, with renewals and with burns, and `TestRostersInARowGiveADeadRelayItsTimeOnce`.

# Rosters in a row kept a text from showing as saved (RS6)

**Found by** an independent test of the roster's paths, with a blocked mirror and a roster every 25 s.

**Cause.** A new roster counted as a break in the link, which began the silent mirror's 40 s again.

**Fix.** A roster that comes during the tries has the relays tried anew, but a mirror's time runs on. Only a roster that adds a mirror begins it again.

**Left.** A dead relay's 14 s still begin again, as `TestABreakVoidsTheTriesThatAreUnderWay` requires. So rosters that come faster than that still hold `saved` back.

**Test.** `TestRostersInARowDoNotProlongTheWaitForASilentMirror`, with renewals and with burns.

# A device stopped asking for a team's newer list

**Who found it.** The random test of teams, on seed 922210. Two restored managers kept different versions.

**Cause.** By reading: questions and hints to one member shared a ration of three an hour.

**Fix.** Questions have their own, of 30. That seed then passes.

**Test.** `TestADeviceThatHasHintedOftenStillAsksForANewerList`. A test with three hints passed without the fix, since a ration lets a fourth through. The seed itself was not traced.

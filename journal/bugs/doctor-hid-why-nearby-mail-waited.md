# The doctor hid why nearby mail waited

Rows WAY16. Found by an independent test of camps and bridges, in 3.0.0.

**How it showed.** It said `camp_only` while mail waited at a new phone.

**Cause.** Its own hint of a new network closed the members' links, which let go of the held letters.

**Fix.** It keeps what the status said before the hint.

**Cost.** None.

**Test.** `TestAnExaminationDoesNotHideWhyNearbyMailWaits`.

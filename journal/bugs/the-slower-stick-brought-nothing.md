# The slower of two sticks brought nothing

Rows WAY15. Found by an independent test of camps and bridges, in 3.0.0.

**How it showed.** Town had replies, and the camp took none.

**Cause.** All sticks counted as one carrier, so the quicker one's replies erased the other's keys.

**Fix.** Each stick is a carrier, known by the last pouch that it was given.

**Cost.** A lost stick's reply keys stay for 60 days.

**Test.** `TestTheSlowerOfTwoSticksBringsItsMail`.

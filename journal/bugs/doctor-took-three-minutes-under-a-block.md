# The doctor took three minutes under a block

Rows U7. Found by a fortnight's use, in 3.0.0.

**How it showed.** Where packets were dropped, it printed nothing for 195 s.

**Cause.** A mirror's dial that timed out passed for a connection that had stalled, so places were tried again in turn.

**Fix.** The probe watches whether a connection opened.

**Cost.** None.

**Test.** `TestProbesThatNeverConnectTakeOneTimeout`.

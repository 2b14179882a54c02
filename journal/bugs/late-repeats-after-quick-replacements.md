# A restored phone takes an acknowledged message again, after its owners have changed

**Found** twice in the first 36,000 runs at 38f5436f. **Not fixed.**

In both runs the phone's lost store had taken and acknowledged a message. The restored phone reported the gap, and later
showed that message once, marked `late`. Nothing was lost, and no inbox had it twice. The check fails because some honest
relay still had the ack, though none of the phone's present owners did.

- `Random` 8016340: the cell had been replaced 15 s before, and all three new owners replied that their answers were not
  complete. The phone took such replies as final. It could instead wait for complete ones, for its usual 55 s.
- `Harsh` 8009135: all three seats were burned within 2.1 s, and the cell was then retired. Its last owners replied as if
  their answers were complete. Why they lacked this ack has not been traced.

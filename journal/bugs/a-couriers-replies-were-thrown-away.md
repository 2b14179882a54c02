# A courier's replies were thrown away

**How it showed.** In the independent test of camps, before any release. An honest trip brought a member no mail, and no warning.

**Cause.** A device erased all its reply keys once it had two relays, if only for a second, or once a quicker carrier had brought replies to a later pouch.
The courier that was still in town then came back with newer mail under a key that was gone.

**Fix.** Each carrier's last key stays for as long as a carrier keeps a pouch.

**Test.** `TestPouchRepliesOutlastAMomentOfUplink`, `TestPouchRepliesOutlastAQuickerCarriersTrip`.

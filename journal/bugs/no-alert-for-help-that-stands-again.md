# An unlocked page gave no notification of a call for help that stood again

**Seen.** Someone called for help and then answered "safe", and her phone was revoked. Her call for help then stands again. The
caller's row turned red, but only a locked page alerted.

**Cause.** An unlocked page notified of messages, and no message brings this.

**Fix.** After each change to a roll call it also asks the device for its count of alerts, as a locked page does. It notifies of any
that no message accounts for. `TestACallForHelpThatStandsAgainAlertsAnUnlockedPage`.

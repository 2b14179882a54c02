# A laptop that woke sent a text that its standby had cancelled

Found by an independent test of [the first fix](an-old-set-removed-whom-a-standby-had-added.md), whose own test had a text that could not leave yet.

**How it showed.** A laptop with no link queued a text, and was backed up. Its standby cancelled the text. The laptop's link came back, and the text arrived.

| Cause | Fix |
| --- | --- |
| Only mail from an earlier run waited for the answer to the greeting. | So does mail that has waited 10 s, whenever the first link comes back. |
| A run that had never had a link took the news for that of its start, and doubted none of its own mail. | One rule replaces the two: the device doubts what it held at the start, and whatever is 10 s old. |
| Any relay's welcome ended the wait. After an outage that is often one of another cell, which knows nothing. A folder that was put back had this fault too. | Such a welcome gives the device's own relays two retry timeouts and a second to answer. |

**Why 10 s.** Nobody backs up, restores and cancels in less. Holding newer mail would add a round trip to every `send` that starts a device.

**Cost.** One round trip for mail that has waited without a link. If the device's own cell is out of reach, that wait comes once for each start or outage.

**What is left** is in [the threat model](../../docs/threat-model.md): the first of its own relays to answer may not know, or none may answer in time.

**Test.** `TestADeviceThatWakesSendsNothingThatItsStandbyHasCancelled`.

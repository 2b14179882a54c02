# `recover` forgot what its backup had

**Who found it.** The simulation: `Upgraded` 880083, at 83bbb6eb. No old mail was involved.

**How it showed.** A phone took two texts, was backed up, and was replaced before its acks left. The new phone's `recover` took the later texts. The sender then gave the first two again, which came `late`, but not `may_repeat`.

**Cause.** A recovery [leaves out what its backup had taken](recover-brought-a-delivered-message-back.md), and kept no note of that. When the text came again, two owners truly said that they had no ack, and so it passed for new.
With no later text it had no mark at all, which no check had seen.

**Fix.** A recovery notes each listed message that its backup had finished, in the table of other stores' answers. Such a message is marked if its sender sends it again.

| Option | Why not |
| --- | --- |
| Count it as taken, and hide it | The phone may have been lost before anyone looked at it, and `recover` does not show it either. |
| Mark every late message that is sent again | That guesses where the backup has proof, and misses a text with none behind it. |

**Left.** A text that comes again before `recover` runs has no mark, as [the threat model](../../docs/threat-model.md) says of any ack that never left.

**Test.** `TestWhatARecoveryLeftOutIsMarkedWhenItsSenderSendsItAgain`.

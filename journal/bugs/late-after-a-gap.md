# A restored recipient marked mail in order as late (open after a long gap)

Covers wrong-late-after-a-gap.

**Who found it.** An independent load check with wrong clocks saw it once. It was then shown in the simulation, and on the real programs with a sender whose clock was built to be a day back.

**How it showed.** A sender that had never been restored wrote to a recipient that had. Every message was marked `late`, until the sender's clock passed the date of the last one in the recipient's backup.

**Cause.** Mail on the chain of the name's last message is never late. The recipient followed that chain from segment to segment, but not when it jumped over a gap. It then went by the dates.

**Fix.** A jump follows the chain too, if the header's runs list all that was taken of the last message's segment (`jumpTip` in `endpoint/receive/late.go`).

**Cost.** Two reads and a write for each jump.

**What is open.** A header lists 64 runs. If the gap is longer, nothing ties the two ends, and the dates decide. To mark nothing then would hide mail from a restored sender that really is late.

**Tests.** `TestMailOnOneChainIsNotLateAfterAGap` and `TestKnownMailOnOneChainIsNotLateAfterALongGap` in `internal/endpoint`. The simulation's `checkLate` now covers restored recipients.

# A cell that took no calls hid her new laptop

**Found by** an independent attack on [the fix for a cell that is cut off](a-cut-off-cell-hid-her-new-laptop.md).

**How it showed.** A firewall dropped calls into one cell from the other relays and the desk, while that cell could still dial out. The desk added her laptop. Texts from that cell were called `saved`, and never reached it.

**Cause.** A relay judged whether it was apart by the links that it had dialled. New cards come only over those that others dial.

**Fix.** Another cell counts as reached only if two of its relays have also spoken over their own links within 30 s (`IsCalledBy` in `relay/mesh`). Each does so at least every 20 s. So the cell is apart within 40 s.

**Cost.** While the firewall stays, that cell's senders see nothing as saved that only it has checked. Such a cell gets no mail from the others either.

**Tests.** `TestACellThatTakesNoCallsCallsNoMailSaved`, and `cases/bug-core-cell-that-takes-no-calls-hides-her-new-laptop`.

# A store that went back before its next stamp was not found out

Older copies are found out. One from about the last two seconds is not, but no relay is called safe to destroy on its word.

**Who found it.** The storm `Moving`, at seed 43002026 of commit 06d7d760.

**How it showed.** A letter was saved on two relays. One lost power 0.1 s later, and came back with an older copy of its disk. The other was burned 2 s after that, before it had refilled anyone.
No relay reported a lost store. In a script with those faults, the burned relay was called safe to destroy while it had the only copy.

**Cause.** A stamp followed new mail only at the next tick of a second. A copy that had the last stamp passed for the store itself until then, and on a quiet relay that copy could be hours old.

**Fix.** The first letter or claim after a quiet second shares its commit with a stamp, which goes to the peers at once. A first version held it for their next packet, and missed a whole folder that went back with its `store.stamp`.
While commits took over a second, the end of one still took the hurry off the next stamp, which then left 750 ms late. The relay now counts such stamps (`TestAStampLeavesWithItsMailsReceiptThoughTheLastIsStillBeingWritten`).

**Cost.** One signature on the way to that receipt, and one more stamp, with a packet to each peer, at the start of each burst.

**Test.** `TestAnOldCopyIsFoundOutThoughItLacksOnlyTheLastMomentsMail`.

## A copy of the last two seconds

While mail flows, a copy can still be taken between two stamps, and put back before the second. An older copy passes too if the power fails between a commit and its stamp's leaving, or if it has `store.stamp` and no peer that heard the stamp is left.
Mail is lost only if its other holder is burned and destroyed before any repair, and its sender is gone too.

To tell such a copy from a store that merely crashed, something outside it must change before every receipt. These were weighed on paper.

| Option | Why not |
| --- | --- |
| Write `store.stamp` before each receipt | Every receipt would wait for a second sync, and a snapshot of the whole folder takes that file back too. |
| Wait until a peer has the stamp | The other holder is the one that is burned. So saving would need a third relay, and would stop without one. |
| Count every crashed store as lost until it is refilled | A power cut of a whole cell would leave three lost stores, which only a write-off ends. |

All three try to detect the rollback, and that was the wrong question. The harm came from one verdict: a silent relay was called safe to destroy because its
cellmates looked whole. That verdict is gone, with the desk's `.not-needed` notes, which are no longer read. **Only a relay's own hand-over makes it safe to destroy.** That needs no detection,
so it holds for a copy of any age. `TestAnUnnoticedRollbackMakesNoSilentRelaySafeToDestroy` shows the message arriving once the burned relay runs,
and the simulation checks the rule in every survey, with no excuse (`sim/handovers.go`). With the old verdict put back, both fail.

**Cost.** A dead relay's disk is kept for a roster's longest life, or written off. Burns wait no longer than before.

**What stays a limit.** The cell is still called safe to burn. That takes two faults at once, and a further burn loses nothing more, since no seated relay has that mail.

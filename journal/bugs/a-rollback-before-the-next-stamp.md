# A store that went back before its next stamp was not found out

Fixed for older copies. Open for one from about the last two seconds.

**Who found it.** The storm `Moving`, at seed 43002026 of commit 06d7d760.

**How it showed.** A letter was saved on two relays. One lost power 0.1 s later, and came back with an older copy of its disk. The other was burned 2 s after that, before it had refilled anyone.
No relay reported a lost store. In a script with those faults, the burned relay was called safe to destroy while it had the only copy.

**Cause.** A stamp followed new mail only at the next tick of a second. A copy that had the last stamp passed for the store itself until then, and on a quiet relay that copy could be hours old.

**Fix.** The first letter or claim after a quiet second shares its commit with a stamp, which goes to the peers at once. A first version held it for their next packet, and missed a whole folder that went back with its `store.stamp`.

**Cost.** One signature on the way to that receipt, and one more stamp, with a packet to each peer, at the start of each burst.

**Test.** `TestAnOldCopyIsFoundOutThoughItLacksOnlyTheLastMomentsMail`.

## Still open

While mail flows, a copy can still be taken between two stamps, and put back before the second. An older copy passes too if the power fails between a commit and its stamp's leaving, or if it has `store.stamp` and no peer that heard the stamp is left.
`TestKnownACopyOfTheLastSecondIsFoundOut` shows the first. Mail is lost only if its other holder is burned and destroyed before any repair, and its sender is gone too.

To tell such a copy from a store that merely crashed, something outside it must change before every receipt. These were weighed on paper.

| Option | Why not |
| --- | --- |
| Write `store.stamp` before each receipt | Every receipt would wait for a second sync, and a snapshot of the whole folder takes that file back too. |
| Wait until a peer has the stamp | The other holder is the one that is burned. So saving would need a third relay, and would stop without one. |
| Count every crashed store as lost until it is refilled | A power cut of a whole cell would leave three lost stores, which only a write-off ends. |

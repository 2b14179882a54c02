# The simulation forbade true marks, and excused false silence

**Who found it.** Five fresh seeds of `Fickle` at 17cefac5, and an audit of the checks.

| Seed | What happened | Verdict |
| --- | --- | --- |
| 92000399, 1799482497, 1799482779, 1799482989 | A garbled letter was refused, and its sender did not seal it again for 55 s. The next message went ahead, and the garbled one came `late`. | The mark is true. `read` allowed that order, and `checkLate` forbade its mark. |
| 1799479989 | A phone in a camp was destroyed after a long text's letter had left, and before its body had. The recipient went on without it, and reported a gap. | The gap is true. |

`TestAGarbledTextWhoseSenderStaysAwayComesLate` and `TestALostPhonesUnfinishedTextLeavesAGap` script the two. Writing them showed a fault of the product.
A replacement's text passed a lost phone's unfinished one with no gap. [The rule of places](../order.md) ends that.

**Excuses that are gone.** `checkOnceByName` was off after any change to the cell, for any restored sender, and once a sender had waited 30 s. It now allows a repeat only if it is marked, and then only after such a change or wait.
A cell that was lost with its acks is still excused. `read` no longer lets a restored sender repeat mail to a new phone out of order, except after such a loss. `checkOrderByName` no longer spares a sender that was copied or revoked.

**Excuses that stay (T7).** `fillsUnprovenGap` allows a `late` repeat behind a gap if the only relays with the ack are burned, or if two or more have it and all are down. The phone then has two sure owners' word that there is no ack,
and to drop the message could lose it. One relay that is down excuses nothing.

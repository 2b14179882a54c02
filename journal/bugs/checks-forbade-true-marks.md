# The simulation forbade true marks, and excused false silence

**Who found it.** Five fresh seeds of `Fickle` at 17cefac5, and an audit of the checks.

| Seed | What happened | Verdict |
| --- | --- | --- |
| 92000399, 1799482497, 1799482779, 1799482989 | A garbled letter was refused, and its sender did not seal it again for 55 s. The next message went ahead, and the garbled one came `late`. | The mark is true. `read` allowed that order, and `checkLate` forbade its mark. |
| 1799479989 | A phone in a camp was destroyed after a long text's letter had left, and before its body had. The recipient went on without it, and reported a gap. | The gap is true. |

`TestAGarbledTextWhoseSenderStaysAwayComesLate` and `TestALostPhonesUnfinishedTextLeavesAGap` script the two. Writing them showed two faults of the product. The message that went ahead of the garbled one
had no mark. And a replacement's text passed a lost phone's unfinished one with no gap. [The rule of places](../order.md) ends both.

**Excuses that are gone.** `checkOnceByName` was off after any change to the cell, for any restored sender, and once a sender had waited 30 s. It now allows a repeat only if it is marked, and then only after such a change or wait.
A cell that was lost with its acks is still excused. `read` no longer lets a restored sender repeat mail to a new phone out of order, except after such a loss.

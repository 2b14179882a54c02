# Silent owners used up the wait for a new sealing

**Who found it.** The simulation: `Fickle` 1799547147 at 9c0ff8c4.

**How it showed.** A new phone in a camp with no uplink wrote six messages, and the letter of the fourth was garbled. Its neighbour refused that letter, and in the same millisecond went on without it, behind a gap.
The sender was awake and in reach, and had not even heard of the refusal. The text would have come a moment later, marked `late`. Nothing was lost, but the manual promises a wait of 55 s.

**Cause.** A letter stops waiting once two of its name's waits have run out, or a thief could put any number in a row. Here both were for the same silent owners: 55 s for the first letter, and 3 s for the garbled one, which
cannot share the first one's wait since it does not open. But a letter is refused only in its turn, so its sender could have done nothing in those 58 s.

**Fix.** Only other waits for a sealing shorten or end the wait for a sealing (`awaitsNewSealing`). The stopwatch that bounds all of a name's waits together still runs through it.

**Not chosen.** To refuse a garbled letter without asking the owners would have spared the second wait, but the 55 s would still have shrunk to 3 s behind the first.

**Cost.** A thief of a sender's key who also has two owners kept silent can add one wait of 55 s.

**Test.** `TestWaitsForSilentOwnersTakeNothingOffTheWaitForANewSealing`.

## Two more ways to shorten that wait

In `Fickle` 69001115 at 64983c4b the wait ended after 54.6 s. A stopwatch stores each second before it spends it, and a break of the link had it read back, rounded up. Many short links could so have made the wait far shorter.
A letter that is let go in this wait now stores the exact time (`putDown`; `TestALinkThatBreaksDoesNotShortenTheWaitForANewSealing`). To do so for every wait broke `TestRunsThatEndBeforeTheRepliesAddUpToo`, which needs the rounding.

My first guess at that seed was wrong, but showed a fault of its own: a refusal that the owners' old lists do not name is no progress, so the stopwatch ran on from an earlier wait.
The first refusal in a queue now starts it again (`TestTheWaitForANewSealingBeginsWithTheRefusal`). Later ones do not, or a thief could do so for ever.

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

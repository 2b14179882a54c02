# Hasty burns and a move delay the report of a gap

**Who found it.** A sweep of the simulation: `Harsh` 53010334, on the code of 4.0.0.

**How it showed.** Six messages had been saved for a phone that was then lost. Only its keys open them, and their sender was that same phone, so nobody sends them again.
Two minutes after all faults had healed, the new phone had reported no gap. With a longer bound the seed passes: the gaps are reported at 3,705 s, an hour after the phone last asked.
Mail to a device's own name plays no special part. The gaps from three other names come at the same moment.

**Cause.**

1. All three owners are down, and are burned one after another before any has handed over (92 to 95 s).
2. The phone is replaced, and a new cell takes its name (96 s).
3. The new owners tell the new phone that nothing is stranded, and call that list whole (102 and 106 s). `MayGetOldMail` knows only of relays that were burned out of the owner's own cell (`AwaitsBurned`), and the takeover from the old cell's empty successors is complete.
4. The burned relays start again at 105 s and hand the mail over. The phone has seen no change of owners since it first asked, so it waits for `StrandedLook`.

**Not a regression.** The seed passes at e9c15817, where it tells another story. The test below fails in the same way there. It is a case that [the earlier fix](stranded-mail-was-reported-an-hour-late.md) does not cover.

**Fix.** No owner can know that no more will come, so it says when some has. One that stores a letter, a claim or a note for a lost phone tells the name's present phone (`wire.MoreStranded`), once until that asks again.
It also tells a phone that connects while it has such mail, since the word may have been lost with a link. The phone then asks, 3 s later and at most once a minute, so a liar costs it three short questions a minute.
That replaces the phone's guess that new owners' lists might grow, and its eight rounds of questions after each change of owners. Phones of 4.0.0 ignore the frame.

**Not chosen.** A takeover could carry word that the former cell still awaits a burned relay. That is one more guess at when a list is whole, after three that each left a case. To drop only the comparison of cells in `AwaitsBurned` changes nothing, since `awaits` also asks for the burned relay's heir.

**Tests.** `TestStrandedMailThatBurnedRelaysHandToAnotherCellIsReported` and `TestAnOwnerThatKeepsSayingThatMoreIsStrandedIsAskedOnceAMinute`.

# A lost store excused believing one other relay (N37)

**How it showed.** `Harsh` 81002623. A body was saved on a liar and on a relay whose files could not be read. Their cell was replaced whole, and was called safe to burn while two of its new relays lacked the body.

**Cause.** A removed relay with a lost store was called safe to destroy once its two cellmates said that they had handed over. But some mail was on that store and only one of them, so the verdict
rested on one relay's word. The relay that was waved through might have had the only honest copy, on a disk that was merely away.

**Fix.** That exception is gone. A relay that is waited for, and has lost its store, holds up its cell until its disk is merged or the operator writes it off.

**Cost.** Replacing or retiring a cell that has a lost store now needs `--write-off`. That was so in 6 of 600 seeds, so the simulated operator now writes such a relay off, once all faults have healed.
A relay that is burned alone is not waited for, as before: its lost store is the same one fault as a dead machine.

**Test.** `TestAReplacedCellWithALostStoreIsNotSafeUntilThatIsWrittenOff`. The seed no longer draws that history.

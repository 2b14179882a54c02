# A move could drop the letter that holds a saved file's key

**How it showed.** In Random 41016811 and Harsh 41111921 a cell was replaced while a text with files waited. The old relays were called safe to destroy, and no new owner had the letter.
The recipient had the text, so she could still fetch the files. But if her phone had been restored or replaced first, a saved file would have been lost.

**Cause.** Letters and claims move apart. A new owner got the letter, delivered it, and deleted it at its ack, since it had no claim yet. The old owner had not seen that ack, so it still had the letter and no cover.
It handed the claims on bare, and they were confirmed.

**Fix.** A relay that hands off a mailbox sends each claim with its letter, also while that still waits. The frame is the same as for a cover.

**What it costs.** During a move, such a letter goes again with each offer of each of its claims. A manifest carries at most 256 KiB of them.

**Not chosen.** The new owner could leave a bare claim unconfirmed. But relays of 4.0.0 have no covers, and their moves would never end.

**Not changed.** A refill between cellmates has the same race. The two other owners then keep the cover, so the cell is one copy short for that file.

**Test.** `TestAFilesKeyMovesThoughItsTextIsTakenAheadOfItsClaim`.

# A second retirement let mail overtake

**Who found it.** An independent test of moves.

**How it showed.** A cell is retired, and its mail has yet to reach a second cell when that is retired too. The third cell says at once that it has
all of the mailbox. A restored sender's correction is shown with no mark, and her saved order comes behind it, marked `late`. If one roster retires both cells, the order holds.

**Cause.** `holdersSince` in `relay/replicate/takeover.go` lists only the relays that were removed since the last complete takeover. Under that roster the first cell
owed the third nothing. The second cell says that it owes nothing, although it is still owed the mail itself.

**Fix.** For a mailbox that it gains from a removed cell, an owner waits for every cell that can have been its home. Those are the removed cells, whenever they left, and for a cell that was added later the seated ones too.

**Cost.** If an earlier cell was lost without handing over, such a mailbox's order stays "unknown" for as long as the roster lists that cell.

**Tests.** `TestAnOwnerWaitsForMailThatItsPredecessorNeverGot`, and `cases/bug-core-second-retirement-lets-mail-overtake`.

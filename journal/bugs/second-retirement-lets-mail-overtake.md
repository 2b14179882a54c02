# A second retirement lets mail overtake

Open. `cases/bug-core-second-retirement-lets-mail-overtake` shows it.

**Who found it.** An independent test of moves.

**How it shows.** A cell is retired, and its mail has yet to reach a second cell when that is retired too. The third cell says at once that it has
all of the mailbox. A restored sender's correction is shown with no mark, and her saved order comes behind it, marked `late`. If one roster retires both cells, the order holds.

**Cause.** `holdersSince` in `relay/replicate/takeover.go` lists only the relays that were removed since the last complete takeover. Under that roster the first cell
owed the third nothing. The second cell says that it owes nothing, although it is still owed the mail itself.

# A verdict came ahead of a team's list

**Who found it.** An independent test of the clients found the first four, a check of clients' records the fifth, and a reading of the same code the last.

| How it showed | Script (`bug-client-…`) | Fix |
| --- | --- | --- |
| A dismissed manager's timer erased the real manager's posts unread. | `dismissed-managers-timer-erases-posts` | A team's setting is stored as a bid, and judged once the lists are current. |
| A new manager's timer was acknowledged and dropped. | `timer-is-dropped-behind-a-teams-list` | The same. A member's notice is kept for the list that may appoint her. |
| A blocked person's post to her team was erased after 30 days. | `post-is-blocked-behind-a-teams-list` | The verdict is made again at each list. |
| Mail was erased although its block was undone. | `mail-stays-blocked-after-an-undo` | The same, at each undo. |
| A timer that came during a block was lost for good. | `v5-record-a-block-that-is-undone-costs-the-timer` | It is kept as a bid until the block ends. |
| A dismissed manager's new team needed no accepting, which gave him his authority back. | | A first list waits for the dismissals in the same mailbox. |

**Cause.** Mail that has waited comes in no order, and a list is judged only after the mailbox is read. These verdicts were made once, as each message came.

**A dismissal can still come later,** if its signer was offline. The timer's setter is then no manager, so it erases nobody else's posts, and yields to the next post of a manager. A manager who has that timer says it again under her own name, since members who were off have refused it.
A first version took that word only if the setter was already known to be gone. It came ahead of the dismissal, and left the timer with nobody behind it.

**Not chosen.** Working the timer out from the present managers' settings would end it whenever its setter leaves. Holding posts back until the lists are judged would delay every post for the sake of a few.

**Cost.** A team's timer takes effect one reading of the mailbox later, as does a first list on a device that has a duty address and a team of several managers. Released mail has a new position, stands at the end of its conversation, and is marked `order_unknown`.
A timer that has lost its setter costs one notice from each manager to each member.

**Tests.** `teamtimers_test.go` and `screen_blocks_test.go` in `internal/endpoint`.

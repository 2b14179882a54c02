# The mailbox tells a saved removal from a backdated one

**Problem.** A removal that was saved before its signer's dismissal must count, and one that she sends afterwards must not. The two are the same bytes, and she chooses the date.

| Option | Why not |
| --- | --- |
| All that only takes away counts | A dismissed manager or a thief can empty a team at any time. A demoted one could, in 3.0.0. |
| Only what the dismissal saw counts | It changes the merge, so stored lists would change, and phones of 3.0.0 would disagree. A saved removal is lost whenever the other manager signs offline. |
| Relays sign the time at which they saved a letter | A new proof in every relay, which must outlast burns and moves, and relays of different cells would have to agree on the time. |
| **What the mailbox holds when it has been read to the end** | Built. The merge and the wire are unchanged. |

Only the last was run. It has four parts.

- A manager reads her mailbox before she signs, so her dismissal follows any removal that was saved for her. If she signs offline, she takes what the other had saved by her next link, and passes it on.
- A member lets nothing be taken away until it has read its mailbox. If a dismissal is there that did not see the removal, the removal is in doubt, whichever came first.
- Relays take no mail from an ended phone, so a removal that such a phone itself sent was saved in time.
- Everything else is shown to the user. A manager who declines a change signs its undoing, so that members who took it agree again, also on 3.0.0.

**What it rests on.** The end of the mailbox is [two owners' answers](bugs/one-relay-said-that-no-mail-waits.md) to a check, after a lull. A minute of unbroken mail ends the wait with a dismissal unread.
That member then takes the removal. If she is a manager, the others take her word. If not, they are asked.

**Cost.** One check for each connection of a device that is in a team. A command that has just connected waits about a second before it posts or signs.
A true removal that was signed offline, and saved only after the dismissal, now needs a manager's `team confirm`.

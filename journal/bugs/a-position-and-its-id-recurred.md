# A position and its id recurred

Found by seed 32012781 of `TestHarsh`, at 0bbe9111. The product is unchanged. The check and one sentence of the manual promised too much.

A camp's member took three messages from a neighbour, at positions 5 to 7, and acknowledged them only nearby. An older copy of its folder was then put back, without `restore`.
No relay had those acks, so none could tell it. It took another message at 5, and two of the three again, by chance at 6 and 7. It found out 0.3 s later.
A script that had kept position 7 and that message's id went on, and skipped the new message at 5. A cursor would have been refused, and [exists for this case](../inbox.md#positions-and-cursors).

| Considered | Why not |
| --- | --- |
| Once the store has found out, refuse `after_id` for every position that it may have given twice | A script that runs before then skips all the same. And one that reads from the start, as it is told to, ends at such a position, and is refused again until new mail comes. |

The manual said that `after_id` is safe once the store has found out. It is safe only for messages that came after that, and now says so.

The simulated script had only ever used a position and an id. It now uses the cursor as well, with no excuse. The older recipe is excused only if the message at its position was taken before the store knew.

**Open (K5).** `TestKnownAPositionAndItsIDAreVoidInAnInboxThatHadOtherMail` shows it. A position and an id say too little, so the only fix is to withdraw `after_id`, which breaks the scripts that use it.

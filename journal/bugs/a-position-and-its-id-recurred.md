# A position and its id recurred

Found by seed 32012781 of `TestHarsh`, at 0bbe9111.

A camp's member took three messages from a neighbour, at positions 5 to 7, and acknowledged them only nearby. An older copy of its folder was then put back, without `restore`.
No relay had those acks, so none could tell it. It took another message at 5, and two of the three again, by chance at 6 and 7. It found out 0.3 s later.
A script that had kept position 7 and that message's id went on, and skipped the new message at 5. A cursor would have been refused, and [exists for this case](../inbox.md#positions-and-cursors).

| Considered | Why not |
| --- | --- |
| Once the store has found out, refuse `after_id` for every position that it may have given twice | A script that runs before then skips all the same. And one that reads from the start, as it is told to, ends at such a position, and is refused again until new mail comes. |

At first only the manual and the check were weakened (K5, L13, T6).

**Fix.** A position and an id are withdrawn as a way to go on. They are accepted only if no earlier message is left to skip, and otherwise fail with `void_position`. The simulated script has no excuse any more.

| Also considered | Why not |
| --- | --- |
| Accept them for messages that were taken after two owners had answered the greeting | A lost copy that was only in a camp leaves no sign with the owners. |
| Accept them if this store has listed that message | A second reader defeats that. |
| Leap the positions in each run that two owners have not confirmed | Every camp would have positions of 16 digits. |

**Cost.** Scripts must move to the cursor. That used to fail once its message lay 1,024 deletions back, where the id did not. So it now also names the run that gave its position, in 8 more digits, and the store keeps the last 256 runs.

**Tests.** `TestAPositionAndItsIDAreVoidInAnInboxThatHadOtherMail` and `TestAPositionStaysGoodHoweverManyLaterMessagesGo`.

# A saved message turned `cancelled`, and arrived

Covers wrong-saved-message-turns-cancelled-and-arrives.

**Who found it.** An independent test of the clients, on the real programs.

**How it showed.** One block of a sender's copy of a saved file went bad, and then the recipient's mailbox moved, or its phone was replaced. The message
became `cancelled`, with the advice to send it again, and arrived whole.

**Cause.** New owners that were still being filled asked for the file, and an upload that met damage gave the message up at once. And a message that was given up shared
its state with one that had never left.

**Fix.** Damage ends only the upload. The claims go on being offered, and the owners' receipts count as ever. A message is given up if it was never saved, or if two owners
still lack it after five seconds. One with a file also waits until its text is delivered, since that holds up nothing. It is then `abandoned`, a new state, as is one that a repair could not save.
`cancel` refuses it, and it can be deleted.

**Cost.** One more state, error code and count of a post. A damaged message whose mailbox takes longer than that to move is `abandoned`, though it may come.

**A failed first fix** gave a saved message 72 hours. An independent attack (jam-damaged-saved-text-blocks-all-later-mail) showed that a large body, whose cell was lost too, then held up all later mail
to that name. The wait began again at each start, so on a phone it never ended.

**Dropped.** Never giving up: a large body holds up its stream, and the message could not be deleted.

**Open**, with a known-bug test. Once an abandoned message is erased, a repeat under its id, and its post's count, call it cancelled. 2.0.0 would read any other mark there as delivered.

**Tests.** `damaged_copy_test.go` in `endpoint`, and `abandoned_test.go` in `device`. `TestAnOutboxGoesOnWithoutItsDamagedMessage` now expects `abandoned`.

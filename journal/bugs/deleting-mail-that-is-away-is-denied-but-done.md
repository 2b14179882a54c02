# Deleting mail that is away is denied, but done

**Who found it.** An independent test of a device's folder.

**How it shows.** While a long text's file is away, `delete 1` exits with 1 and says that there is no such message. It has erased the message all the same, and `conversations` goes on counting it as unread.

**Cause.** `Delete` in `endpoint/inbox/messages.go` reports only rows that it could read. `eraseUnread` removes the row, and leaves the index as it was.

**Script.** `cases/bug-ops-deleting-mail-that-is-away-is-denied-but-done`.

**Fix.** Deleting a position that the device reports as lost succeeds, and takes the message out of its conversation. That reads the index of conversations once.

**Test.** `TestDeletingAMessageThatIsAwaySucceedsAndLeavesNothing`.

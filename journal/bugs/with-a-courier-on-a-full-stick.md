# "With a courier", though the stick was full

**How it showed.** In the independent test of camps, before any release. The note showed after a swap that had failed at its last write. In `outbox`, a note that was days old also gave only its hour.

**Cause.** The device made the note when it had handed over the file's bytes. The caller syncs and renames the file after that.

**Fix.** The note waits for the caller's `ConfirmSwap`. A note from another day names that day.

**Test.** `TestASwapWhoseLastWriteFailsPutsNoMailWithACourier`, `TestANoteFromAnotherDayNamesIt`.

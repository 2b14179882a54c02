# A wait for a deleted message's files never ended

Covers `jam-wait-for-a-deleted-file-never-ends`.

**Who found it.** An independent test of the library.

**How it showed.** An app that waited for a file inside its `Follow` loop handled no more mail once the user had deleted that message.

**Cause.** `Attachments.Wait` woke only for events with its own position, and a deletion's event has none.

**Fix.** It also looks again at every removal, which costs nothing to speak of.

**Test.** `TestAWaitForFilesEndsWhenTheirMessageIsDeleted`.

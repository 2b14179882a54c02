# A kill left a deleted file behind

**Who found it.** `load-and-check-3`, in two of eleven runs (seeds 59102 and 58202).

**How it showed.** One file stayed under `mail.bulk` after all mail was deleted, on a device that had only been killed once. Its key was erased, so it cost only room.

**Cause.** The kill came between the commit that deleted the file's row and the file's removal. The next start could not tell it from [another store's file](a-restore-swept-the-earlier-stores-files.md), and set it aside for good.
That is inferred from the files' sizes and the times of the kills, and the test shows the same.

**Fix.** A commit marks the files that it deletes, as it does those that it makes.

**Cost.** An empty file for each for a moment, and one more sync of the folder. A disk that takes no mark still deletes, and a kill just then leaves the file as before.

**Test.** `TestADeletionThatIsCutShortLeavesNoFileWithoutARow`.

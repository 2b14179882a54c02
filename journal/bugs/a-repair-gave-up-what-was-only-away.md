# A repair gave up what was only away (K3)

**Who found it.** The project's own journal, and then a script of it.

**How it showed.** `team list` ran while the volume at `mail.bulk/` was not mounted. With the volume back, a team of 999 was gone.

**Cause.** A row that the device cannot do without counted as damaged when both its files were missing. The repair then dropped the only key to them.

**Fix.** Reading such a row fails, and changes nothing. The user puts the files back, or makes the empty file `mail.bulk/lost`, which allows one repair.
A restore says that itself, since a file that a backup lacks will never come.

**Dropped.** Letting the row read as absent, as a draft does. The device would then write over it, or refuse mail for want of a key that it still has.

**Cost.** A device that has really lost both files of such a row stops until somebody says so.

**Test.** `TestARowThatCannotBeDoneWithoutWaitsForItsFiles`.

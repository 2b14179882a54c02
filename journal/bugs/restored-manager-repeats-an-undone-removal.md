# Restoring a manager's phone removes someone who had been added again

**Who found it.** An independent test of teams.

**Promise.** TEAM-1 and TEAM-8.

**How it showed.** A manager removed someone, made a backup, and added her again. The history was then cut. Once the manager was restored,
her phone signed the old removal again without asking. That person was out on every phone, and got no more posts.

**Cause.** Without the history up to the restatement, `List.Missed` takes all of the manager's unfollowed changes for ones that the cut had not seen.
It asks about the additions among them, but calls each removal `Sure`, though it was delivered and undone long ago.

**Script.** `cases/bug-team-restored-manager-repeats-an-undone-removal`.

**Fix.** A phone that lacks part of the history asks its user before it repeats a removal from before its restore.

**Test.** `TestARemovalThatMayHaveBeenUndoneIsNotSure`.

# Any change ends a restored phone's doubt of its list

**Who found it.** An independent test of the fixes for [waking phones](waking-phone-vouches-for-an-old-list.md) and [restored managers](restored-manager-gives-a-newcomer-an-old-list.md).

**Promise.** A restored device asks for the current list, and its posts wait for that (`docs/teams.md`, TEAM-8).

**How it showed.** One manager removed dara, while another added someone with no link. Chen's phone took the removal and was lost, and the addition waited for him at the relays.
He was restored while nobody could answer. His post exited with 0, and reached dara. It did the same after a restored manager, whose own list was old, had removed someone else.

**Cause.** `follow` in `endpoint/teams/take.go` clears `unsure` for any news that it takes. A partial change is no answer: it may be from before the restore, or from a list that is as old.

**Scripts.** `cases/bug-team-crossed-change-vouches-for-an-old-list` and `cases/bug-team-restored-managers-removal-vouches-for-an-old-list`.

**Fix.** Only a whole list ends the doubt.

**Test.** `TestOneChangeEndsNoRestoredPhonesDoubt`.

**Open.** A whole list that has waited at the relays, from a crossed `team set`, still passes for an answer (`TestKnownAListThatWaitedEndsNoRestoredPhonesDoubt`).
An answer has no mark, and its time is its sender's. A fix would have the answer repeat a number from the question, which 3.0.0 does not do. That has not been tried.

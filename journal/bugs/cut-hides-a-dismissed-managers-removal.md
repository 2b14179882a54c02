# A cut hides a dismissed manager's removal, which counts when she is appointed again

**Who found it.** An independent test of the [rule for late changes](cut-keeps-a-removal-and-drops-its-undoing.md).

**Promise.** Only a manager changes a team, and a removal counts if it was saved before its signer's dismissal was (TEAM-1, `docs/teams.md`).

**How it showed.** Amina was demoted while her phone was off, and then removed dara with no link. The history was cut before she connected. No phone showed a doubt, so the manager had nothing
to decline, and her own cut list went on lacking dara. When he appointed her again, dara was removed on every phone. Without the cut he declines the change, and dara stays.

**Cause.** Read from the code, and not traced: a cut list drops her change with no doubt, since `MissedOf` in `protocol/team/missed.go` passes over a sender who is no manager.
Her phone keeps it, and `missedRemoval` calls it sure without asking whether its signer was in office. `repeatMissed` signs it once she manages again.

**Script.** `cases/bug-team-cut-hides-a-dismissed-managers-removal-until-she-is-back`.

**Fix.** Her own phone keeps the removal only as a doubt, and so does each manager to whom she sends it, even if she has been appointed again.

**Test.** `TestALateRemovalByADismissedManagerIsOnlyAskedAbout`.

**Later.** Her phone showed no doubt while she was no manager, and posted to that person again. The random test of cuts found it in 2 of its first 400 runs (seeds 62000013 and 62000016). Without a cut her list would have lacked him until a manager declined.
It now does with one too, and shows her the doubt. `TestADismissedManagersRemovalThatMissedACutHoldsOnHerPhoneUntilAManagerAnswers`.

# Phones of 3.0.0 miss an old manager's addition after a cut

**Who found it.** An independent test of [the fix for old phones and cuts](old-phone-stays-out-after-a-cut.md).

**Promise.** A post reaches each other member (TEAM-3).

**How it showed.** Dara was removed before a cut. Amina, on 3.0.0, was appointed after it, and added her again. Every phone of 4.0.0 listed her. Chen, on 3.0.0 with the whole history, did not.
His post exited with 0, and she did not get it. In a longer run, amina's own phone then dropped her too.

**Cause.** Amina has only the cut list, so her change is `Gapped` and does not name the old removal. For a phone that still holds that removal, the two cross.
`readmit` in `endpoint/teams/missed.go` acts only on a farewell, and dara, on 4.0.0, shows none.

**Script.** `cases/bug-team-old-phones-miss-an-old-managers-addition-after-a-cut`.

**Fix.** A manager's phone that has the whole cut list adds that person once more (`protocol/team/reaffirm.go`). It need not repeat every `Gapped` addition, as was feared: a restatement removes again those who are out, so the list shows whom an old phone may keep out.

**Test.** `TestOldPhonesListWhomAnOldManagerAddsAgainAfterACut`.

# A cut brings back someone whom a manager has removed

**Who found it.** An independent test of the fixes to teams.

**How it shows.** A manager removes someone with no link, and stays away while another manager's phone cuts the history. That phone is off when she returns. The person is back on her own list, and gets her next post.

**Cause.** The cut drops her removal. `repeatMissed` in `endpoint/teams/take.go` repeated it only if she had first taken the restatement, and she got the cut list whole.

**Fix.** She then repeats each of her removals that no other manager's change had followed.

**Cost.** If such a person had truly been added again before the cut, as may be so after a restore, he is removed once more.

**Test.** `TestAManagerWhoWasAwayAcrossACutRepeatsHerOwnRemoval`.

**Script.** `cases/bug-team-cut-brings-back-whom-a-manager-removed`.

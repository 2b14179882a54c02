# A restatement undoes the addition of a manager on 3.0.0

**Who found it.** An independent test of teams.

**Promise.** TEAM-1 and TEAM-3.

**How it showed.** A manager on 3.0.0 added someone again who had been removed. Before that had left her phone, another manager's phone restated the list.
The newcomer's phone then showed the team, but neither manager listed her, and she got no posts. Nobody was told.

**Cause.** Since [the fix for cuts](a-cut-dropped-what-it-had-not-seen.md), a restatement removes again all who are out (`latestOut`). That wins over an addition that crosses it.
Only the adding manager's own phone makes up for that, and 3.0.0 does not. The restater's phone notes no miss, since it already had the restatement.

**Script.** `cases/bug-team-restatement-undoes-an-old-managers-addition`.

**Fix.** An addition that only repeated removals have undone is signed again by the phone that made those. Other managers see it as a change in doubt until then.

**Test.** `TestAnAdditionThatComesAfterARestatementIsMissedToo`.

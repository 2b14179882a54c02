# An old list that one user has accepted ends another restored phone's doubt

**Who found it.** An independent test of teams.

**Promise.** A restored device posts only by the current list, unless its own user runs `team accept` (TEAM-8).

**How it showed.** Two members were restored from before a removal, while the managers were away. One ran `team accept`. The other's post then exited with 0, and reached the person who was removed.

**Cause.** `answer` in `endpoint/teams/spread.go` vouches unless the list is `unsure`. `Accept` turns that into `forgetful`, though no member has confirmed the list.

**Script.** `cases/bug-team-accepted-old-list-ends-anothers-doubt`.

**Fix.** Such a phone gives its list without the [question's number](any-change-vouches-for-an-old-list.md), so that ends no doubt.

**Cost.** It stays so until one of its own questions is answered, or its user sets the team.

**Test.** `TestAnOldListThatOneUserHasAcceptedEndsNoOtherPhonesDoubt`.

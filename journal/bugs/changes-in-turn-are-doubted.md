# Changes that managers made in turn are doubted, and posts are refused

Found by an independent test of teams, with random changes and no faults. It is [fixed](stored-team-changes-were-judged-wrongly.md).

While members are away, a manager removes someone and appoints a second, who demotes her. A third then removes her. The members doubt
her changes, keep the old list, and cannot post until a manager's phone comes on. In 3.0.0 they keep an old list too, but can post.

The likely cause is that `isContested` in `internal/endpoint/teams/doubts.go` reads only the news of managers on the present list.
Without the second manager's change, the dismissal seems to cross the first removal.

`cases/bug-team-changes-in-turn-are-doubted` shows it.

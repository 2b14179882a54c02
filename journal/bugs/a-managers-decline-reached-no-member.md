# A manager's decline reached no member

What the fix of LD3 left. An independent test of teams found it.

**How it showed.** A dismissed manager sent the removal of the one who had dismissed her. He declined it, but each member was still asked, and any who confirmed had another list for good.

**Cause.** A decline was the change together with its undoing. A change that dismisses the decliner voids that undoing, so nothing was sent.

**Fix.** He signs a change that names the other as declined (`protocol/team/decline.go`). It spreads like any change, so it also holds for a member who is restored, or who gets the late removal afterwards.
It counts only from a manager in office, so a member who finds two managers' removals of each other side by side still has to choose.

**Cost.** One change in the history. Phones of 3.0.0 take it for a demotion of nobody.

**Test.** `TestAManagerWhoDeclinesHerOwnDismissalDoesSoForEveryMember`.

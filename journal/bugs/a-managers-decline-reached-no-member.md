# A manager's decline reached no member

What the fix of LD3 left. An independent test of teams found it.

**How it showed.** A dismissed manager sent the removal of the one who had dismissed her. He declined it, but each member was still asked, and any who confirmed had another list for good.

**Cause.** A decline was the change together with its undoing. A change that dismisses the decliner voids that undoing, so nothing was sent.

**Fix.** He signs a change that names the other as declined (`protocol/team/decline.go`). It spreads like any change, so it also holds for a member who is restored, or who gets the late removal afterwards.

**What cannot be known.** A member who was away may find two managers' removals of each other side by side. The dismissed one can sign a decline as well as the other can, and sooner, and an accomplice can show
her list. Swap the two names and the mail is the same. So no rule can take one side's decline without letting a dismissed manager take the team, and that member still has to choose.

**Cost.** One change in the history. Phones of 3.0.0 take it for a demotion of nobody.

**Test.** `TestAManagerWhoDeclinesHerOwnDismissalDoesSoForEveryMember`.

# A cut list dropped a farewell

**Who found it.** The random test of teams, with the history cut after four changes (seeds 51200122, 51200191 and 51200246). Scripted tests then showed it with the true bounds. It was not played on the real programs.

**Promise.** A phone whose user a manager has taken off the list shows `removed` (`docs/teams.md`).

**How it showed.** A member was removed by the command that restated the list. Her phone went on showing `accepted`. Another was removed just after a restatement, and was back in when a member who lacked that gave her his list.

**Cause.** A cut drops what does not follow its restatement. A removal named only the latest restatement, so on a list that lacked that one it followed nothing.

**Fix.** A removal also names the restatement at which its signer's list is cut.

**Test.** `TestARemovalThatComesWithARestatementHoldsOnACutList`.

**A list from another cut** still dropped the farewell, since a removed phone took any cut list. It now takes one only if that holds each of her removals, or names it as seen or declined (`Knows` in `protocol/team/seen.go`).
The objection was that she would stay out for good if the signer was lost before anyone else had the change. So a manager who is shown such a farewell treats it as any late removal: her phone repeats it, or asks her.
A decline of a late removal is now signed too, where it used to stay on one phone. The same check stops an uncut list from between two removals, if the second had a signer whom that list does not know.

**Cost.** While all its managers run 4.0.0, a team cannot take back someone whose phone alone has her removal, once the history is cut. Her phone shows `removed`, and still gets the posts.
Her phone is right, and theirs have this bug, so the changelog says to upgrade managers first.

**Tests.** `TestAListFromAnEarlierCutBringsNoRemovedPhoneBack`, `TestAFarewellThatOnlyItsSubjectHasIsSettledByAManagerAfterACut`, `TestAListFromBeforeHerLastRemovalBringsNoPhoneBack`.

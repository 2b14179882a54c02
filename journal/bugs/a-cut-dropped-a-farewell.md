# A cut list dropped a farewell

**Who found it.** The random test of teams, with the history cut after four changes (seeds 51200122, 51200191 and 51200246). Scripted tests then showed it with the true bounds. It was not played on the real programs.

**Promise.** A phone whose user a manager has taken off the list shows `removed` (`docs/teams.md`).

**How it showed.** A member was removed by the command that restated the list. Her phone went on showing `accepted`. Another was removed just after a restatement, and was back in when a member who lacked that gave her his list.

**Cause.** A cut drops what does not follow its restatement. A removal named only the latest restatement, so on a list that lacked that one it followed nothing.

**Fix.** A removal also names the restatement at which its signer's list is cut.

**Test.** `TestARemovalThatComesWithARestatementHoldsOnACutList`.

**Open.** A list from another cut still drops the farewell, and `isKnownTo` in `endpoint/teams/take.go` takes any cut list (`TestKnownAListFromAnEarlierCutBringsNoRemovedPhoneBack`).
Refusing every list that has not seen the farewell would keep her out for good, if its signer was lost before anyone else had it. The other members' lists are right.

# After a cut, a late removal loses to an appointment

**Who found it.** The random test of teams, with the history cut after four changes (seed 51200048). A scripted test then showed it with the true bounds. It was not played on the real programs.

**Promise.** A removal wins over every change whose author had not heard of it (`docs/teams.md`).

**How it shows.** One manager removes someone with no link, while the other appoints that person and then cuts the history. The first one's phone lists her again, shows the removal as a change in doubt, and posts to her until its user confirms that.

**Cause.** `missedRemoval` in `protocol/team/missed.go` repeated no removal of a manager without asking, for fear that a repeat would void all that she had given since.
It voids nothing that its signer has seen.

**Fix.** That exception is gone. Until the repeat has come, a device shows her neither as a member nor as a manager. If a second manager's repeat crosses a later appointment, that is signed again, as an addition already was.

**What went wrong at first.** Her own phone repeated the removal too. The others had just removed her, and so dropped that change. Her phone kept it, and stayed `removed` when she was appointed again.
So a phone no longer repeats its own removal, and [a manager is asked about such a farewell](a-member-who-was-added-again-stayed-removed.md).

**Cost.** The removal counts from its repeat. Those whom she has added as a manager by then stay, which they would not have without the cut.

**Test.** `TestARemovalThatACutMissedWinsOverAnAppointment`, `TestARemovalThatACutMissedPutsOutSomeoneWhoWasAppointedMeanwhileOnEveryPhone`, `TestALateRemovalOfSomeoneWhoWasAppointedMeanwhileIsRepeated`.

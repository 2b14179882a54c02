# After a cut, a late removal loses to an appointment

Open.

**Who found it.** The random test of teams, with the history cut after four changes (seed 51200048). A scripted test then showed it with the true bounds. It was not played on the real programs.

**Promise.** A removal wins over every change whose author had not heard of it (`docs/teams.md`).

**How it shows.** One manager removes someone with no link, while the other appoints that person and then cuts the history. The first one's phone lists her again, shows the removal as a change in doubt, and posts to her until its user confirms that.

**Cause.** `missedRemoval` in `protocol/team/missed.go` repeats no removal of a manager without asking. A repeat would void all that she has given since.

**Attempts.** None. Leaving her out of posts while the doubt lasts would help on that one phone.

**Test.** `TestKnownARemovalThatACutMissedWinsOverAnAppointment`.

# `team add` claimed another manager's removal

**Who found it.** An independent test of the clients left it as a lead, and a scripted test reproduced it.

**Promise.** A change to a team names those whom it has removed (`docs/teams.md`).

**How it showed.** One manager removed someone while the other's phone was off. The other's `team add` of a third person then printed "Removed from north", with the first one's name. The list was right.

**Cause.** `UpdateFrom` in `endpoint/teams/manage.go` named everyone who was on the list before the command fetched its mail, and was not afterwards.

**Fix.** It names such a person only if the update is about her. If it was to list her, that line is the only word that she stays out.

**Test.** `TestAnUpdateNamesNoRemovalThatItOnlyFetched`.

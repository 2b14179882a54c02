# Any colleague could appear as headquarters

Covers U2 and R6.

**Cause.** A contact took the display name of the first accepted team in alphabetical order, and a team is accepted unasked from anyone whom the user has
written to. The page then showed that name alone in the list, notifications, search hits, quotes, replies and notices. It showed a team's
name without its manager, and Enter in a search field chose a person by display name.

**Fix.**
- In the device, so also for apps: nobody names herself, the user's own lists decide, and other managers count only while they agree.
- In the page, one module draws every name. The device's name comes first, so no long display name can push it out of sight. A team has its manager beside it.
- Enter chooses only by a device's name.

**Cost.** A manager who is on no other manager's list has no display name. So has a person whom two lists spell differently.

**Dropped.** Showing the device's name only where two display names clash: "Dispatch HQ" clashes with nothing.

**Tests.** `TestAColleagueCannotNameHerselfOrRenameAnother` in `device`, and `TestAChosenNameNeverStandsWithoutTheDevicesOwn` in `internal/app/chat`.

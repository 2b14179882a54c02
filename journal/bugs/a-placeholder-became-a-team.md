# A placeholder became a team (R11)

**Who found it.** An independent test that replayed other projects' bug reports.

**How it showed.** `N/A` in the team column stopped the list, and `None` and ditto marks each became a team.

**Cause.** Only a dash counted as blank.

**Fix.** Teams and display names share one list of marks for blank, and both refuse a ditto mark.

**Cost.** No list can name a team `none` or `null`.

**Test.** `TestAPlaceholderIsNeitherATeamNorADisplayName`.

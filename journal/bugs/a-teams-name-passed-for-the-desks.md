# A team's name passed for one that the desk had signed

CLI15. Found by an independent test of the clients.

**How it showed, and why.** `contacts` put teams in square brackets, as it does the desk's names.

**Fix.** They follow the word `teams:`. Only that line's wording changes.

**Test.** `TestNoTeamsNameStandsInSquareBrackets`.

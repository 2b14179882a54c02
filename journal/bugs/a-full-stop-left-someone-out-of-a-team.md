# A full stop left someone out of a team

**How it showed.** A staff list had "north." or wide letters in one row. `team set north` left that person out without a word, so no post reached her.

**Fix.** A list's team matches whatever the width of its letters, and with or without a full stop at its end.

**Test.** `TestNobodyIsLeftOutOfATeamForAFullStopOrWideLetters` in `internal/operator/staff`.

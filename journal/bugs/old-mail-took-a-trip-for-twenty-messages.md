# Old mail took a trip for every twenty messages

**How it showed.** In the independent test of camps, before any release. A hundred texts that 2.1.0 had stored took six trips to reach a camp.

**Cause.** Such a letter waits for two owners' replies. A pouch held one question of 64 ids for each sender, as a link does, where the next costs only a round trip.
The questions also lasted only for one run, so a phone that went flat before each trip would never have asked them.

**Fix.** A pouch asks about every held letter, and the questions are stored until they have replies. The first try stopped after 80 letters:
a question can name only 64 letters as done, so the owners' lists of earlier mail filled up. An owner that has carried a letter has carried all earlier ones, so its list is not needed.

**Test.** `TestCampMovesMailThatTheLastReleaseStored`, on the real programs: two trips, with a reboot before each.

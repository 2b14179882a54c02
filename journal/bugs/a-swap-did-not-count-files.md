# A swap did not count the files that stayed behind

**Who found it.** A reading of the ways out of a camp, as a lead. Only its test has shown it.

**How it showed.** Two of three photos fitted into a pouch, and `left` was 0.

**Cause.** It counted only letters.

**Fix.** It also counts a message with a file that is not saved, is not in this pouch, and has made no trip.

**Cost.** A message whose file is too large for any pouch counts at each swap, until a link has taken that.

**Test.** `TestASwapCountsTheMessagesWhoseFilesStayBehind`.

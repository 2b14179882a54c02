# A late answer brought mail back to a page that had lost its program

Found by `TestATabThatHasLostItsProgramQuotesNothingAndWarnsOfItsText`, which failed once on a very busy machine.

**How it showed.** The banner said that Driftwood had stopped, and the conversation stayed on the screen for good.

**Cause.** The page hid its mail once. An answer that was already on its way then filled the conversation again.

**Fix.** The page empties its views each time that it fails to reach the program, which it keeps trying.

**Cost.** Such an answer still shows until the next try.

**Test.** `TestAnAnswerThatComesAfterTheProgramIsLostDoesNotStayOnThePage` holds the answer back until the banner is up.

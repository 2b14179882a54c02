# The padlock left mail on the screen

P21, P22, P30. Found by an independent test of the pages.

**How it showed.** Mail stayed behind the browser's question about leaving, or while the program hung (P21). A reply's chip outlived the hiding (P22). A locked page hid that a roll call waited (P30).

**Cause.** The page waited for the program, and then relied on a reload. Hiding did not draw the composer.

**Fix.** Every tab empties its screen first. It reloads only if it has the only copy of nothing. The lock screen says whether an answer is owed.

**Cost.** A tab that does not reload keeps what she was writing in its memory. Whoever has the link can learn that a roll call waits.

**Tests.** `TestThePadlockHidesEveryTabThoughTheProgramHangs`, `TestALockAsksNothingAndKeepsWhatOnlyTheTabHas`, `TestATabThatHasLostItsProgramQuotesNothingAndWarnsOfItsText`.

# A page test failed by chance, with a table open that it had not opened

Found by a full run of the checks, in `TestACallForHelpStaysInSightAtBothEnds`.

**Cause.** Each tab is clicked in its corner to give it the focus. If a roll call's row was drawn there first, the click opened it.

**Fix.** The click lands on a cover of the test's own. The product is unchanged.

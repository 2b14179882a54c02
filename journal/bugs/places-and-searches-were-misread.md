# Ordinary places and searches were refused or missed

P27, P31. Found by an independent test of the pages.

**How it showed.** Places in Arabic digits, or with a space or points of the compass, were refused in English, and held back a call for help's text (P27). Search missed Arabic digits and common spellings, a hit opened folded, and the table ignored display names (P31).

**Cause.** Each reader knew one spelling.

**Fix.** The shared readers take those forms, and still refuse what could be two places. The help form sends a place that it cannot read as words. "HELP" and the commonest errors are translated; rarer ones are still in English.

**Cost.** Search no longer tells those letters apart. A test that expected `1.2S,36.8E` to be refused now has ambiguous forms in its place.

**Tests.** `TestLocationsAsPeopleGiveThem`, `TestAQueryIgnoresCaseAndOptionalMarks`, `TestAPlaceInWordsHoldsBackNoCallForHelp`, `TestSearchFindsWhatPeopleTypeAndShowsTheHit`, `TestATableFindsDisplayNamesAndSaysWhatItHasDone`.

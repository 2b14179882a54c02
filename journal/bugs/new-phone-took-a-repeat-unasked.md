# A replacement could take a repeat before it knew what it was

**Cause.** After a disowning a replacement's card has the serial 1, so it learns of its predecessor only from two owners. The first owner to connect pushed a letter that the old phone had taken, and it was shown unasked.

**Fix.** Until two owners have said whether the name had another phone, a new one asks about letters that are marked `again`.

**Test.** `TestANewPhoneTakesNoRepeatBeforeItKnowsWhetherItReplacesAnother` in `internal/endpoint/inbox`.

# A liar with a stolen key could keep a name's saved mail out for good

**Cause.** The phone holds 2,048 letters, and past that shed those with the latest dates. The liar kept it full of early ones that named a letter which does not exist. The true letter was always the last, and was
shed before its wait could add up.

**Fix.** The phone sheds the letters of the way that has brought the most. One that another way has too stays. So the true letter is taken after the usual 55 s.

**Test.** `TestALiarWithAStolenKeyCannotCrowdOutSavedMail` in `internal/endpoint/inbox`.

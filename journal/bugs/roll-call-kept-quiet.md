# A roll call left out what its users had to know

| How it showed | Fix | Test |
| --- | --- | --- |
| The caller's disk was full, so a call for help waited at the relays. `show` printed her earlier `safe`, with no remark. | `show`, `list` and the page's table say when the device is not taking all its mail. | `TestATableSaysSoIfItsDeviceTakesNoAnswers` |
| A call for help that came after the close was only a message on the caller's page, since closed calls leave the banner. | The call has `late_help`, and comes back into sight. Keeping every closed call with a `help` there would crowd out the open ones. | `TestACallForHelpAfterTheCloseComesBackIntoSight` |
| Her caller had been revoked. She was told that her call for help would go on once she was connected. | The call has `revoked`, and the commands and the page say so. | `TestSomeoneWhoseCallerIsRevokedIsToldThatNobodyListens` |
| The page asked the newest question first, so a colleague could put 256 in front of the dispatcher's. | It starts with the caller who is owed the fewest answers. | `TestManyQuestionsOfOneCallerDoNotBuryAnothers` |

# A restored phone showed files as pending for 72 hours

**Cause.** The backup still awaited a file that the lost store had fetched, and that the relays had then deleted. The phone could not tell it from a file whose sender is away.

**Fix.** A claim's ack is an ordinary answer, which owners keep. A phone that went back asks each owner about every claim that it still owes. Its own signature ends the wait: the file shows as
lost at once, with the reason, and is still fetched if another claim has kept it.

**Test.** `TestAPhoneThatWentBackKnowsAtOnceWhichFilesItHadAnswered`, and `TestAPhotoThatWasFetchedAfterTheBackupIsShownAsLost` with real owners.

# Tests of custody and claims that were replaced

All other tests of these parts were kept, with the new frames, in `internal/relay/custody_*_test.go` and `files_*_test.go`.

| Old test | What stands in its place | Why |
| --- | --- | --- |
| `MailBehindLostLettersMovesAsSoonAsTheyComeAgain` | `MailBehindLostLettersIsSavedOnlyWithThem` | It had letters saved behind lost ones, which no owner now allows. The new test loses the same letters, destroys the sender once the later ones are saved, and gives all of them the same 2 s to arrive. |
| `ALiarCannotSpoilALetterInsideARun` | `ALiarCannotSpoilALetterThatItHandsOn` | There are no runs or headers. It also spoils the card, and forges the ack that a letter names. |
| `OnlyLettersThatWaitAreLinked` | None | It counted the bytes of a link between letters, which spared signature checks and is gone. It held no promise. |
| `ASenderThatTagsAFalseSignatureHarmsOnlyItself` | The same name | The case of a header is gone. It now also checks that exactly the true letters are handed on. |
| `NoChangeToAnUploadSpoilsSavedMail` | The same name | It changes each field of the new letter. |
| `AnOwnerThatWasLeftOutGetsTheAck` | The same name, and `AnOwnerThatHeardNothingOfAMessageGetsItsAckInTheEnd` | It looks at the owner's disk, since no manifest lists acks. |
| `AnAckThatGoesColdDuringARoundIsStillOwed` (`replicate`) | `AcksOutlastTheBurningOfEverySeat`, `AcksFollowTheirMailbox`, `ARetiredCellIsNotSafeToDestroyUntilTwoOwnersHaveItsAcks` | Nothing goes cold. These hold its promise, that a peer is not confirmed without the acks. |
| `MailDeliveredFromAStandInDoesNotComeBackWithTheVolume` | The same name | Answered letters now go as the merged store is loaded, and not in the merge. So it starts the relay, cut off from everyone, before it looks. |
| `BenchmarkYear` | `BenchmarkBurn` | It measured the memory of pairs that had once written, and those now take none. |

# Changed checks of cursors, files and counts

An independent review of what was changed or removed between 0dc1c719 and 855da539, apart from the checks of links and of the roster's search.
[The authors' reasons](changed-scripts.md) are on their own page. Tests that were only added are left out.

## Weaker

| Check | What now passes | What would mend it |
| --- | --- | --- |
| The excuse for a repeat in the simulation's `read` | A restored sender's message that comes `late` at a replacement whenever `finalIn` is unset. That includes all mail of a phone that was revoked before it was replaced, and mail whose ack two owners have. It used to need lost acks. It is not on the authors' page. | Excuse only a message with an open file, or whose ack fewer than two owners have. |
| The audit's reader | After its own restart it goes on by position alone, so it no longer notices another message at that position. | Keep the cursor in its record. |
| `TestAPositionWhoseMessageTheFirstReleaseDeletedStaysGood` | A refusal of that position with its id. | Nothing: that way of going on is withdrawn. |

## As strict, or stricter

| Check | Verdict |
| --- | --- |
| `wrong-good-position-called-void`, `lib/record_rig.py`, `TestAPositionStaysGoodHoweverManyLaterMessagesGo` | As strict, for the cursor: the same steps and verdicts. A program for 3.0.0 that uses `after_id` is now refused with no fault, and no check forbids that. |
| `record3_check.py` | As strict. A listing that breaks off proves nothing about its rest, and a final one still fails. The `help` that it lets stand is what the manual now requires. |
| `runScript` | Stricter on skips. It allows any refusal of an id, as the manual now does. |
| `checkOrderByName`, `checkLate` | Stricter. Each excuse is narrower. |
| `show` in `model/letters` | It follows the product's rule. The judge is unchanged. |
| `TestKnownAStandbyLeavesTheFileOfALaptopThatIsOff` | Stricter. Its successor must pass, and restarts the relays too. |
| `TestARestoredRecipientSaysWhichPhotoItMissed` | It no longer requires the file's room back at once, since relays now keep the file. Two new tests require it back under pressure, and after a roster's life. |
| `TestOldMailThatIsSentAgainIsCountedOnce`, `TestAPositionAndItsIDAreVoidInAnInboxThatHadOtherMail` | Stricter. Both must now pass, and the first checks every relay, also after a burn. |
| `TestALockAsksNothingAndKeepsWhatOnlyTheTabHas` | Stricter: the message must arrive while the page is locked. |
| `TestAPhoneThatDeletesItsMailHasRoomForMore`, `TestTheFilesOfALostMessageGoAndNoOthers` | Stricter: twice the rounds, and one more case. |
| `TestAnAckRefundsExactlyItsLetterEvenAfterARestart`, `TestAMessageThatIsAwayForAMonthComesBackWithItsPhoto`, `TestQuietSendersDoNotWaitForARelayThatLagsInAnOverload`, `envtest`, `sim/recovery.go` | As strict. Only their calls changed. |

# A restored phone gave up a saved file that no store had fetched

It broke promise 2, and stood for a while as a stated limit.

**Who found it.** `UPGRADE_FROM` with `FAULTS=all cases/load`, seed 1010208.

**How it showed.** A phone took a text, put its file off, and went back to a backup from before the text. It named the gap, and told the owners that it had missed the file. They then deleted it.

**Cause.** The file's key was in the letter, which only the lost store had. The owners have [since kept that letter](a-texts-ack-deleted-its-files-key.md), but gave it only to a recovery.

**Fix.** A `ClaimNotice` says whether the owner has the cover, and the phone asks for it with `WantCover`. It shows the message again, marked `may_repeat`, and `late` or `order_unknown`. The gap stays, and the sender's order does not move.
A long text is gone by then, so that message shows as `incomplete`.

| Rule | Without it |
| --- | --- |
| The phone takes a cover only once two owners have given notice of a claim on that message. | One liar could replay any message that had a file. |
| It gives a file up only once two owners have no cover that opens. | One liar could have a saved file deleted. |
| A repeat of such a letter does not erase its key. | A lagging owner's push would leave the cover unreadable. The key goes like the lost store's others. |
| The answer to the claim has the sum `wire.Reopened`, and the owners set the file aside. | A standby's trial would take the file from a laptop that is only switched off. |

**What failed.** The first build had the owners note the request for the cover, and set the file aside on that. The laptop then saw a plain ack, and showed as `lost` a file that it could still fetch. The answer itself must say it.

**Not chosen.** The cover could come with every notice. A phone with a hundred photos put off would then be sent each letter again and again, by three owners.

**In a move,** an independent test lost the file all the same. A former owner that lied, or ran 4.0.0, reached all three new ones first, with no cover. They then told the phone that they had none.
An owner now gives no notice of such a claim while it is still being handed files (`TestARestoredPhoneKeepsAFileWhoseLetterIsStillAtItsFormerHome`). One that has no room for a handed claim still asks the phone, without a cover.

**What remains.** For a day after the restore, the phone takes a cover only once it has been connected for 10 s. With 30 wakes of 4 s the file stayed with the owners, and came in the first longer one.
Two owners on 4.0.0 have no cover, and the file is lost as before. So it is if the backup lacks the keys of a protected letter, as one from before forward secrecy does (`Upgraded` 43). In both cases the phone lists a gap and the sender shows the file as `lost`, and each has a test. A phone that hears of the claim only by pouch leaves it open until it has a link.

**Tests.** Those of `restore_files_test.go`. In every simulation, a phone fails if it gives up a saved file whose letter two honest owners have.

# Review of the changed checks on mail

An independent reading of [the changed scripts](changed-scripts.md), and of the tests and simulation checks that the fixes to mail altered between 17cefac5 and 1237e8bb.
It does not cover those of roll calls, backups, commands or the desk.

## Weaker

| Check | What it has lost |
| --- | --- |
| `TestMailStaysProtectedAfterARosterFromTheFuture` | It holds back the ack that made it fail on 6 of 16 seeds. `TestASenderThatGivesUpAGrantFromTheFutureSaysSoAndGetsAnother` has since been added for that order. |
| `sim/lives.go`, for a life that grows | `noteWelcome` adds an excuse for two wrong relays. It counts a liar that the phone never met, and counts one with a wrong clock twice. |
| The two tests of living copies, and `leavesFileToCopy` | By design, a file is given up after a day, and not within minutes. The limit on asking stays. The excuse needs a warning of a copy and an unanswered claim. |
| `TestAReplacementIsToldOfSavedMailThatNobodyWillSendAgain` | By design, it no longer forbids a gap for a sender who is only away. It requires that gap sooner. |

## As strict, or stricter

| Check | Verdict |
| --- | --- |
| `mail-disk-copied-to-stand-in-overwrites-saved-mail`, `TestMailSavedWithoutTheVolumesArrivesAfterAMerge`, and the two tests of merges in `relay/daemon` | As strict. The later mail is still only on the new stores. |
| `TestOwnersThatNeverSawALostPhonesCardStillRedirectItsMail` | As strict. The ledger is emptied before `republish`. |
| `TestALiarCannotHideThatItsCellDeliversNothing`, `TestTheOnlyCellIsLostAndKeepsARevokedPhoneOutUntilADeskRefillsIt` | As strict about delivery. They follow the new rule on `saved`. |
| `TestAFileThatShowsAsLostPassesAFullQuota`, `TestNoMoreThanALifeIsLeftByTheStoredClock` | As strict. Only the set-up differs. |
| `bug-known-new-phone-loses-mail-that-its-backup-could-open` | Stricter. The mail must be in the new phone. |
| `TestARefusedLetterAndItsFileAreKeptUntilTheRefusalExpires` | Stricter. Three owners must keep both, and still delete them in the end. |
| `TestAnUpgradeFindsMailWhereverAnOlderReleaseKeptIt` | Stricter. It looks at every relay. |
| `audit`, `auditClaims` and `outstanding`, for refused mail | Stricter. That mail is owed, and a gap is required if it cannot open. |
| `checkFilesDelivered` | As strict. It still needs that phone's own ack. |
| `checkOrderByName` | Stricter. A move or a second sealing is no longer an excuse by itself. |
| `sim/lives.go`, for a life that shrinks | Stricter. The excuse ends when two relays say the time. |
| `hasSynced`, `plantSeed`, `emptyDevice` and the new storms | As strict, with more kinds of fault. |

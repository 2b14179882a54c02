# Review of changed checks: stores, relays and the desk

An independent check of the tests that changed or went between d209c8f9 and 069bf35c. No script in `cases/` changed.

| Check | As strict? | Why |
| --- | --- | --- |
| `TestAPhoneThatDeletesItsMailHasRoomForMore` | **No** | Its load fell from 12,800 texts to 6,400, and no reason is recorded. It passes with the old eight rounds, in 11 s, so they should come back. The new pause of 10 s is needed: without it the simulated script panics. |
| The simulated operator's write-offs | **Slightly less** | She never writes off a relay whose files once failed, even long after they work, unless its disk was also changed. So a storm no longer tries a write-off there. No verdict is looser, and a loss that stays flagged now fails the run. |
| A storm's first hostile relays | Yes | It spares only a cell that already has its one fault, and draws the same random numbers for the choice. |
| `TestKnownAnOldSecretOpensNoLaterMail` | Stricter | Its successor tries the old key on each page, also beside a running device and on a full disk. |
| `TestKnownTheFilesOfALostMessageCanBeDeleted` | Yes | Its successor also requires another photo to stay. It calls `Delete`, so `DeleteThrough` is no longer tried. |
| `TestABackupWithDamagedKeysIsNeitherKeptNorRestored` | Yes | It removes both copies of the identity. |
| `TestAFileThatIsAwayKeepsItsRowThoughTheDamageIsForgotten` | Stricter | The row must survive in both branches. |
| `TestOneCellThatIsDownStopsNoEnrolmentElsewhere` | Reversed for two or three cells | The [cost is recorded](bugs/a-lost-cell-took-a-name-with-it.md). Its successor requires the enrolment with four and six cells, and a later revocation with all sizes. |
| `TestALostPhonesFilesHoldUpNoVerdictWhereThereIsNoRoomForThem` | Reversed, rightly | It required a verdict of safe without the mail. Its successor forbids that, and requires the verdict once there is room. |
| Three tests of the purge in `relay/mailbox` | Yes | A hand-off or time brings the purge about. They assert the same. |
| `TestEveryRelayOfATrulyOverloadedCellRationsChunks` | Stricter | It is no longer expected to fail. |
| `e2e`: `--patience 2m`, and the wait for a gate's URL | Yes | Both are in the set-up, before any fault. |
| The key record's fuzz seed, the tests of spellings, `export_test.go` | Yes | They only follow the new types. |

The other changed test files in these areas only gain tests.

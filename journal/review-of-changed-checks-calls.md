# Changed checks of roll calls, folders and lists

An independent review of the existing tests that these commits altered. One is looser, on purpose.

| Test | Commit | Change | As strict? |
| --- | --- | --- | --- |
| `TestARollCallFromItsStartToItsEnd` | 98f0fe37 | `remind` with a name that has no device exits with 4 and names it. `delete` is refused until `--despite-help`. | Stricter. |
| `TestARestoredCallersTableSaysWhomItLacks` | 98f0fe37 | The same `remind` exits with 4, not 0. | Nearly. The table is checked as before, but a timeout also gives 4. Asserting "cannot get it yet" would tell them apart, here and above. |
| `TestNoCopyOfACancelledAnswerLeaves` | e4d5005f | The loop became two calls of `scene.cancel`. | Yes: the same waits, order and assertion. |
| `TestAJoinCutShortCanBeRepeated` | b870647b | It also removes `card.copy`. | Yes. A join writes that after `card`, so one that is cut short before `card` has neither. |
| `devicedir/backup_test.go` | b870647b | It follows the new result of `SaveBackup`. | Yes: no assertion changed. |
| `sqlitekv/away_test.go`, `formats/relay_files_test.go`, `devicedir/restore_test.go` | b870647b, 66a7fc66, c3ca19f4 | Lines were only added. | Yes. |
| `TestAListOfNamesThatIsInDoubtIsRefused` | 3d4024e7 | The line `bo cy` must be refused only in a file with no heading. | No. Under a heading it now reads as the one device `bo-cy`, as at the desk, which `TestOneColumnGivesTheSamePeopleToEveryCommand` requires. Two names on one line are no longer refused there, and neither person is written to. |

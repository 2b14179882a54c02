# A standby's stand-down missed people who were added after its backup

Found by an independent test of the operator's tools.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `close` on a standby exited with 0, though someone who had called for help was untold. | It judged by the counts from before its wait, and nothing said that no phone had yet given the number. | The wait lasts until one has. The roll call is `uncounted` meanwhile. | `TestAStandbysEndIsNotDoneUntilAPhoneHasSaidHowManyWereAsked`, `TestAStandbysStandDownFailsForThoseWhoWereAddedAfterItsBackup` |
| `remind` added people and exited with 0. The standby then showed everyone as safe without them. | The witnesses were told a second later, and the wait passed over that duty. | It lasts until their notes are saved. | `TestAReminderIsDoneOnlyOnceAStandbyWouldMissThoseWhomItAdded` |
| Beside a running 3.0.0, `remind` failed, and `delete` erased calls for help. | The command sent a new field even if it was empty, and left the refusal to the service. | It leaves the field out, and looks at the counts itself. | `TestAPlainReminderHasNoFieldThatRelease3Refuses`, `TestARollCallFromItsStartToItsEnd` |

**Cost.** A `remind` that adds people takes a second longer. A standby's `close` exits with 4 while all of the first 16 phones are off.

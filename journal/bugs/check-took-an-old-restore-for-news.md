# A check took the warning of an earlier restore for knowledge of the next

**How it showed.** In Harsh 2013233 a phone's folder was put back without `restore`. The first owner that it reached had been cut off, lacked the ack, and pushed the message again. The phone took it before it reached another.

**Cause.** The fault was the check's. It excuses a phone that has had no sign of going back, as the threat model does, and went by `Status().Restored`. But the backup held that warning from a restore 16 s before.

**Fix.** The check compares the store's count of rollbacks with the backup's. With the inbox changed to ask about no repeat, the old check and the new both fail the same one of 400 seeds.
To close the hole itself, every start would have to wait for all three owners before it took any mail.

**Test.** `TestAFolderThatIsPutBackASecondTimeTakesMailUntilItFindsOut` in `internal/endpoint`, which the old check fails.

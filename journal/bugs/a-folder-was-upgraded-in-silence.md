# A folder was upgraded in silence

**How it showed.** `driftwood status` converted a folder of an earlier release, and said nothing. The old program then refused the folder.

**Cause.** Opening a folder converts it, and no caller could learn of that.

**Fix.** Both conversions call `OnUpgrade`, and every command's options set that. It is a call and not a field of the status, so that a command which then fails has still said it.

**Test.** `TestWhicheverCommandUpgradesAFolderSaysSoOnce` runs five commands on the samples of all three releases.

# A site that was being copied raised the alarm that stays

**Who found it.** `try --web`, whose console looked while the first release was being written.

**Cause.** Until `index.html` has come, a web server may list the folder in its place. A file may also be served half written. No release lists either, so each was kept as a thief's.

**Fix.** Two things no longer stay, and only if the folder had seen no release before: a page with none but the plain tags of such a list, and the start of a file that is later served whole and signed.
Both are still an alarm while they last. Any other page or worker stays, since it could have registered a worker of its own. So does half a worker of a later release, which installed apps would have taken.

To excuse all that comes before the first release was rejected: a new monitor has seen none either, and a thief can take the release away.

**Test.** `TestOnlyCodeThatWasNeverSignedLeavesAnAlarmAfterTheFirstReleaseIsCopied`.

# A recovered message awaited a file that was gone

**Who found it.** An independent test of `recover`.

**How it showed.** A lost phone had fetched one of the two files of a message. After `recover`, the other came, and the first stayed `pending` for 72 hours. No relay had it, and its sender was gone.

**Cause.** `addAwaited` asked for all the files of the message alike, also those that the backup showed as fetched or declined.

**Fix.** A declined file is not asked for. A fetched one shows as `lost` as soon as two owners lack it, as [after a restore](a-restored-phone-waited-for-files-it-had-fetched.md). It still comes if its sender sends it again.
Of a file that was fetched after the backup, [the owners tell](recover-brought-a-delivered-message-back.md).

**Test.** `TestARecoveredMessageDoesNotAwaitAFileThatTheLostPhoneHadFetched`.

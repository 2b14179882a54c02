# A recovery took "acknowledged" for "held by this store"

It broke promise 2. The scripts are `v5-files-recover-takes-a-lost-text-for-finished` and `-recovered-file-is-lost-in-a-restore`.

**Who found it.** An independent test of saved attachments. The third case was one of its leads.

**How it showed.** `recover` took nothing and exited with 0, while the owners had a saved file and its letter.

| Cause | Fix |
| --- | --- |
| The backup knew a message only from its own lost store's ack, and the recovery took that for finished. | `inbox.Record` answers "acknowledged" and "finished" apart. |
| The new phone had been restored since an earlier recovery. It knew the id, and the owners left out any letter that a later phone had acknowledged. | `Inbox.Took` is true only of this store. Owners list such a letter while no phone has answered for its file. |
| The backup awaited the file of a repeated send, which has no entry of its own. | A message with an open claim is not finished. |

**Cost.** None but a look at the claims for each acknowledged letter that a recovery lists. The second case needs relays of this release.

**Tests.** `TestARecoveryTakesAMessageThatItsBackupKnowsOnlyAsLost`, `TestARestoredPhoneRecoversAgainTheFileThatItsLostStoreHadPutOff` and `TestARecoveryBringsTheFileOfASendThatWasRepeated`.

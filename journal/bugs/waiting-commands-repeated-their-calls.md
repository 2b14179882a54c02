# Commands that were only waiting gave wrong answers

**Who found them.** An independent test of the clients, on the real programs.

| Find | How it showed | Cause | Fix and test |
| --- | --- | --- | --- |
| trust-waiting-team-set-undoes-a-later-removal | `run` stopped while a `team set` waited, and a member who had been removed since was back. | A change of the folder's holder repeated the call with the wait. | A call that has answered is not repeated. `TestATeamIsNotSetAgainWhenTheFolderChangesHands` |
| wrong-waiting-send-fails-though-its-message-goes | `send` exited with 1 or 2 after `run` was restarted, and its message arrived. | The repeat needed the passphrase and the files, and its error passed for the send's. | The device says when the message is stored, and a later error exits with 4. `TestASendWhoseRepeatFailsSaysWhatIsKnownOfItsMessage` |
| wrong-team-set-believes-an-old-reason | `team set` did not wait for a member who had been enrolled since its last run. | The outbox keeps an earlier run's reason, and any reason ended the wait. | Such a reason is marked as old, and ends no wait. `TestTeamSetDoesNotGoByWhatAnEarlierRunWasTold` |
| wrong-team-set-never-waits-for-the-renewal | `team set` was refused as expired while the relays had the renewal. | The fix for `send` had missed it. | It waits for their word too. `TestTeamSetFetchesTheRenewalOfAnExpiredRoster` |

**Left.** Lists and daemons of 2.0.0 have [their own page](stored-send-exited-with-1.md).
A team's call that breaks before it answers is still repeated: nothing had confirmed it, so it counts as the later change.

**Dropped.** Storing with one call and waiting with another: every send would read its files twice.

# The lack of an ack was taken for proof that a text is new

Rows K26, K34 and part of K35, and the script `v5-known-repeat-after-a-restore-has-no-mark`.

**Who found it.** `Random` 41017819 and the independent check of 5.0.0, which excused it. A review of the known bugs showed it on the real programs.

**How it showed.** A phone showed a text as its uplink failed, and was restored. The text came again with no mark.

**Cause.** Two owners had no ack, and the phone took that for proof. But the ack can be lost with the store.

**Fix.** A restored phone marks all mail that was written before two owners greeted it. A new phone does the same for mail that has been sealed again.

| Not chosen | Why |
| --- | --- |
| Each owner says whether it has pushed the letter to an earlier run | That takes the word of all three, one of which may lie or be dead, and a row that outlasts their restarts. It says nothing of a camp, a stick or a stand-in. |
| The phone shows a text only once an owner has its ack | Every text would wait for a round trip, and none would show in a camp. |

**Cost.** All mail that waits for a phone while it is restored or replaced bears `may_repeat`, though most of it is new. A script should drop such a message only if it knows its id.

## Two more marks

**K34.** A phone that never changed marked new mail while it had reached only one owner, since it may then be a folder that was put back. Nothing on the phone can prove otherwise, so the mark must come.
But it stayed for good. It is now taken back when a second owner shows, in the same run, that the store never went back.

**K35.** After damage that the store could not name, a resend was marked only for the week of the report, though its gist serves for 150 days. The date of that damage is now kept.

**Tests.** `TestATextWhoseAckWasLostWithItsStoreComesAgainMarked`, `TestOnAThinLinkOnlyMailThatBeatsTheSecondOwnerIsMarked`, `TestAFolderThatWasPutBackKeepsTheMarksOfMailThatBeatTheSecondOwner`
and `TestARepeatIsMarkedIfTheStoreHasReportedItsGistLost`. Every simulation now fails an unmarked repeat, whatever became of its ack.
Two tests had required old mail to come unmarked, and now ask that of mail which is written afterwards.

`recover` had the same fault: it marked a text only if an owner had the lost phone's ack (`Random` 93003292). It now marks all that it brings. `TestARecoveredTextWhoseAckDiedWithTheLostPhoneIsMarked` holds that.

# Only the lost store knew of an outage

Row K31, and the script `v5-known-restored-phone-hides-mail-lost-in-an-outage`.

**Who found it.** The independent check of 5.0.0, in run 5100205, after which it was excused. A review of the known bugs showed it on the real programs.

**How it showed.** A text passed while her cell was down. Her phone was restored from before the outage. The sender showed `delivered`, and she had neither the text nor a gap.

**Cause.** That ack reaches the owners only when its sender hands it in. The phone searched for lost acks a second time only if its store bore a mark of an outage, and the mark was in the lost store.

**Fix.** The mark is gone. An owner shows a connected phone each ack of a lost store as it comes. And every restored phone repeats the search, after 30 s and then whenever the time since the restore has doubled, up to once a day.

| Not chosen | Why |
| --- | --- |
| Every restored phone searches at each start and every ten minutes, as a camp's did | That is over 4,000 searches in the 30 days. Each costs about 400 bytes for each correspondent. |
| The sender writes once more after an outage | One more letter for every pair, just as a cell comes back. |
| The owner stores that a late ack has come | It would have to know of the restore while the phone is off, and after its own restart. |

**Cost.** About 40 searches in the 30 days after a restore. A phone that is off when the ack comes names the gap at its next search, within a day.

**Test.** `TestAPhoneThatIsRestoredAfterAnOutageLearnsWhatItHasLost`. The excuse has left `cases/lib/check/people.py`.

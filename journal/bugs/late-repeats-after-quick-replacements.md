# A restored phone took an acknowledged message again

**Found** six times in about 100,000 runs at 38f5436f. Each time the phone's lost store had acknowledged a message, and the
restored phone showed it, marked `late`, though some honest relay had the ack. The first guess, from two of the runs, was
that all were the threat model's limit. There were four faults.

| Seeds | Cause | Fix | Test |
| --- | --- | --- | --- |
| `Random` 8016340, 8017915 | New owners had not been given their predecessors' answers, and their replies were taken as final. | For up to a minute after a start or a roster, such an owner says `Unsure`. A late letter waits for two that are sure. | `TestALateLetterWaitsForOwnersThatAreStillBeingGivenAnswers`, `TestANewOwnerIsUnsureUntilItHasTheAnswers` |
| `Harsh` 8040048 | The letter had waited 10 s for a silent liar. Both honest owners had got the ack since they replied. | A late letter is taken only on fresh replies. | `TestALateLetterIsNotTakenOnOldReplies` |
| `Harsh` 8021423 | The only owner with the ack had just come back, and still counted as away. | A late letter gives every linked owner 3 s. | `TestALateLetterGivesAMomentToAnOwnerThatWasAway` |
| `Harsh` 8030863 | Some of the lost mail came again, in order, which split the gap. Only its first part was reported. | A gap is reported before each letter that names one which only the lost store had. | `TestEachGapIsReportedInItsPlaceWhenSomeLostMailComesAgain` |

Only mail that is late already waits for any of this. The first fix of the last marked the letters that were waiting when the ack came.
`Harsh` 9301181 at 5d211bc1 brought the ack first, so the mark is now stored with the id.

Later runs found three more of the kind.

| Seed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `Harsh` 31740, near 8755065d | A restart ended the 10 s in which a restored phone waits for every owner. | Their start is stored. | `TestARestartDoesNotEndTheWaitForEveryOwner` |
| `Harsh` 7200853, near 0520b993 | A restored sender gave one time of writing to all that it dated together, so a repeat among those was not marked `late`. | Those times rise. | `TestMessagesThatAreDatedTogetherHaveRisingTimesOfWriting` |
| `Harsh` 8030863 again, at 84c68d45 | Replayed with the fixes, it ran on to a repeat that came `late` and split the gap once more. No gap was reported before late letters. | It is. | `TestAGapIsReportedBeforeALateRepeatThatSplitsItAgain` |

**Dropped.** Waiting on the existing `Partial` would have had no end after a cell is seized, since its relays stay awaited. A limit
that counts from the roster's date could pass before an offline signer's roster is published.

**What no design can do.** In `Harsh` 8009135 all three owners were killed within a second of the ack, and only one had synced it.
All three were then burned in 2.1 s, with no wait for the cell to settle. In 8030863 the phone gave its ack to a removed relay that was kept
from the roster. The only copy was thus on one burned relay. Nobody can wait for that, since promise 2 lets it be gone for good,
and to drop the letter could lose it. The check now excuses just this: one honest disk has the ack, its relay has no seat, and it
has not said that it is settled. The message must still be marked `late`, inside a reported gap. `TestOnlyAFaultExcusesALostAck` shows where the excuse ends.

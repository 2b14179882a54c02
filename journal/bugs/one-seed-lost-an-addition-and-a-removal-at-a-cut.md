# Around a cut, an addition was lost and a removed member came back

Found by `TestRandomCutsOfATeamBringNobodyBackAndEndInAgreement`, seed 93000009, run 7. It showed one fault, and the other once an unrelated change had moved its timing. Neither was played on the real programs.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A manager added someone who had once been removed. The command succeeded, and she was not on the list. | That command also restated the list, which removes again all who are out. The list had a gap, so the addition counted as having seen only the changes that it named, and it did not name that removal. | Such a change names all the earlier ones of its update. |
| A member's phone listed a removed person again, so her posts would have reached him. | A manager's removal had missed a cut, and the phone kept it as sure. Her resignation brought it again. By then she was out of office, so the same removal was stored as a doubt, in place of the first. | A removal that has counted stays sure. |

**Tests.** `TestAnAdditionThatComesWithARestatementHoldsOnAListWithAGap`, `TestALateRemovalThatHasCountedIsNotDoubtedWhenItComesAgain`.

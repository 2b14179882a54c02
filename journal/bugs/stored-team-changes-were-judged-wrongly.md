# Stored changes to a team were judged wrongly at a later list

Found by an independent attack on [the fix that stored them](a-teams-change-was-acknowledged-and-forgotten.md). No release had the first or the last.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A dismissed manager's late removal counted as soon as she was appointed again. | The stored doubt was judged again, as a manager's word. | Her word never stands for a removal that crosses her own dismissal. |
| A removed member went on seeing her team. | Her farewell came ahead of its signer's appointment, and was dropped. | It waits for the next list. |
| Members doubted changes that three managers had made in turn (`TestChangesThatThreeManagersMadeInTurnRaiseNoDoubt`). | The link through a manager whose appointment still waited was not looked at. | All stored changes show what follows what. |
| An unsigned farewell could count. We saw that while mending the second. | News was marked as verified, though changes of unknown signers had been passed over. | Signatures are checked at each judging. |

**Left.** A member who finds that two managers have removed each other cannot post until she has chosen. Either manager's answer is only one side's word.

**Tests.** `TestALateRemovalDoesNotCountBecauseItsSignerIsAppointedAgain` and `TestAFarewellThatOvertakesItsSignersAppointmentCountsOnlyIfItIsSigned`.

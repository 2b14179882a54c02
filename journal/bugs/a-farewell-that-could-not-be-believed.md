# Someone who was out of a team never learned it

**Who found it.** `cases/load-and-check-3`, with `FAULTS=all`. In the first two runs the managers sent her the same farewell again and again, and her phone set each aside.

| Seed | Cause | Fix | Test |
| --- | --- | --- | --- |
| 59102 | She was restored to a list from before the appointment of the manager who had removed her. Her posts failed with `old_list` for good. | A manager's answer has the appointments of those who removed her. | `TestARestoredMemberLearnsThatANewManagerHasRemovedHer` |
| 59105 | A manager had added her while he was being demoted. She waited for the changes before the demotion, which nobody sends to an outsider, and went on posting. | A manager in office who shows that she is out is believed at once. | `TestANewcomerLearnsThatHerManagerHadBeenDismissed` |
| 59124 | Only she had got the change that added her, before its signer's phone was lost. The managers had no farewell to show, and her version was the lower, so nobody asked her. | A manager asks such a poster for her list. | `TestAManagerAsksForTheListOfAPosterWhomSheHasNeverHeardOf` |

**A wrong guess.** We first believed any manager of her own list. A resignation that came ahead of what it follows then put a true member out.

**Cost.** Such an answer is longer by the changes that made those appointments.

# A member who was added again stayed removed

**Who found it.** [A load](../check-of-the-record-4.0.0.md#a-member-who-stayed-removed), once. Six scripts did not repeat it, and its record is gone. Two causes give the same signs, and nothing shows which it was.

**How it showed.** Her phone answered each post with her farewell, got no list back, and showed `removed` for good.

| Cause | Fix | Test |
| --- | --- | --- |
| Her folder was put back to between the two changes. With her farewell it had kept another removal, from a phone that had since been lost. Each poster doubted that one, and answered only news that it took. The scripts lacked such a removal. | A member who shows a removal that has been undone gets the list, whatever else comes with it. | `TestAMemberWhoIsPutBackToBetweenHerRemovalAndHerReturnGetsTheListAfterAPost` |
| She had been a manager, and her farewell had a removal that the others lacked, such as her own resignation. A dismissal waits for all that it follows, and she had erased the only copy of that. | A manager is shown it as a change in doubt, if its signer had lost her place or her phone. Either answer ends the matter. | `TestAManagerWhoResignedAsSheWasRemovedCanBeAppointedAgain` |

# Three faults in withdrawing and replacing a team's first list

**Found** by a second reading of the rules for a founder's new phone.

| Fault | Fix | Test |
| --- | --- | --- |
| An ended phone could withdraw a list that only it had signed, and its next list then counted as a first one. | An ended phone withdraws nothing. | `TestARevokedPhoneAddsNobodyByWithdrawingTheListFirst` |
| A list that named a second manager was not withdrawn, so that newcomer kept it. | It is, if no other key has signed any of it. | `TestAListWithASecondManagerIsWithdrawnToo` |
| The order of hashes chose between the old phone's display names and the new one's. | An entry that a cutoff spares gives way to any other. | `TestANewPhonesListGivesTheDisplayNames` |

The same reading found [a fourth](an-ended-phone-added-a-member.md).

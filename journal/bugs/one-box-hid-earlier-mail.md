# One question for a whole box could miss earlier mail

After a break only the first letter of a box waits for the lost store's mail. In two cases a later one overtook that mail, if the lead lacked it or hid it.

| Cause | Fix | Test, in `internal/endpoint/inbox` |
| --- | --- | --- |
| A restored sender seals an old letter again with its old date, and then a new one that is also marked `again`. The lost store's mail lies between them. | Such a letter stands in only for those dated within a second of it. A break adds five. | `TestALostStoresMailMayLieBetweenTwoLettersThatAreMarkedAgain` |
| A thief copies the box into a letter with an early date. It does not open, but it had its turn. | Only a letter that opens stands in for others. | `TestALetterThatDoesNotOpenStandsInForNoOtherOfItsBox` |

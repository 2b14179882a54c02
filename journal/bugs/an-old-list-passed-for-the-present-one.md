# An old list passed for the present one

A review of 4.0.0 had read both of these. Each was then shown by its test.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A restored phone posted to someone who had been removed. A member of its camp had answered it, while that removal waited for her at the relays. | Only a question that came from a relay made a device read its mailbox first. | With no link, a device vouches for its list only if the question came with relays' replies to a pouch, or if it is the only manager. | `TestAMemberWithNoLinkEndsNoRestoredPhonesDoubt` |
| A new phone posted to someone who had been removed. Its first list came from a restored phone whose user had run `team accept`. | A first list was never doubted. | Such a phone marks its list, with the question number 1. The new phone then does as a restored one does. | `TestANewPhonePostsByNoOldListThatOnlyAnotherUserHasAccepted` |

To give the new phone no list would have been simpler. But the sender's doubt can last for good, and in a small team nobody else may have one.

**Cost.** A phone that is restored in a camp with no link more often needs `team accept`. Phones of 4.0.0 still vouch, and mark nothing. A first list can also still be old because its sender has been away, as her own posts then are.

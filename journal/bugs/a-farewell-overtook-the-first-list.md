# A farewell that overtook a team's first list was dropped

**How it showed.** On one seed of 40, a thief's appointee went on showing the team after a manager had removed her. All the others had her out.

**Cause.** A member was sending her the list, and the second manager's farewell came first. Without the list nothing shows that its signer
is a manager, so it was dropped. Keeping one sender's news in order does not help when there are two senders.

**Fix.** A device remembers a few such farewells, and takes one again once it has the list. They are [now stored](a-teams-change-was-acknowledged-and-forgotten.md).

**Test.** `TestASecondManagersFarewellThatOvertakesTheFirstListCounts`.

# A manager who was removed and added again listed someone whom she had removed

Found by the random test of teams, on seed 810530.

**How it showed.** She removed a member while the other manager, offline, removed her and added her again. Her phone then took his list, which still had that member.

**Cause.** A device that is out kept only its farewell.

**Fix.** It also keeps the removals that the farewell had not seen, and merges them into its next list.

**Cost.** Up to 256 KiB more for a team that the device is out of.

**Test.** `TestAManagerWhoIsRemovedAndAddedAgainStillKnowsWhomSheRemoved`.

**Again, on seed 922765.** The one whom she had removed was the other manager himself, and she did not keep that removal. She now does, so she stays out until a manager has declined it.
The test is `TestAManagerIsNotBroughtBackByOneWhoHasNotHeardThatSheRemovedHim`.

# Burns that were each called safe could lose acks

A seated relay waited 2 s for its cellmates to copy its acks, and not at all for an added cell. So a cell was "safe to burn" while one relay, or no present owner, had them.
A phone that was later restored or replaced could then be sent its mail again.

**Fix.** The rule for retired cells now holds for every relay: it is not settled until two owners have its acks. After one burn the two survivors are those, so the verdict does not
wait for the copy. After a second it does. The price is that a cell which has given mailboxes to another is not settled while two of that cell's relays are down.

**Test.** `TestACellIsNotSafeToBurnUntilTwoOwnersHaveItsAcks`.

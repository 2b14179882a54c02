# Mail that was saved past a quota could not move once its recipient was replaced

**How it showed.** In Harsh 41100235, with quotas of a few hundred bytes, a phone had saved mail for several phones that were then replaced. Their cell was replaced too. The new owners refused one letter for good.
So the old relays were never safe to destroy, and the name's new phone was never told of its gap. Nothing was lost.

**Cause.** Past a full quota, each enrolled recipient still has a share and a reserve. A key that has lost its name had neither, even for a hand-off of what it had been given while enrolled. Hand-offs have eight quotas, and that is
enough unless a quota is hardly larger than a letter, or the same sender fills the shares of many phones in a row.

**Fix.** For hand-offs, a key that a card once bore keeps its share and reserve. Nobody can make up such keys without the enroller. Uploads to it get no more room than before.

**Not changed.** Claims have the same rule. But a claim must fit its share whole, so all shares come to one quota, and a move would need six rounds of replacements of all those phones.

**Tests.** `TestStrandedMailThatWasSavedPastAQuotaMoves`. `TestSavedMailPassesAMoveThatAQuotaHoldsUp` had this bug hold up its move. It now gives the new owners a smaller quota than the old, and checks that the move is held up.

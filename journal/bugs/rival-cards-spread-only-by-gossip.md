# Rival cards in a large batch spread only by gossip

**Found by** the storm `Keepers`, at seed 41002509 of commit 832e7d78.

**How it showed.** A name had been given to two keys. After a minute two relays still lacked one of its cards.

**Cause.** A relay passed a frame's ends on at once only if there were at most eight, since a desk gives ends to every relay itself. But it gives first cards only to their keepers.
Rivals in a larger batch were left to gossip between random pairs, and four relays in that seed hid cards.

**Fix.** A name whose records are only rival first cards is passed on by itself, whatever else its batch has. The seed passes at its commit with that change.

**Cost.** A frame to each peer for each rival card, as for one that comes alone.

**Test.** `TestRivalCardsInALargeBatchReachEveryRelayAtOnce`.

# An empty store spoke for its cell's first cards

**Found by** the storm `TestKeepers`, at seeds 34000168 and 34001173 of commit eaff3a64: "rule 23: c1-r24 vouches without the card of absent96-8".

**Cause.** A new store may go by the cells that the network had before its own, since cells that come together would
otherwise wait for each other. A name enrolled later may have none of those as a keeper, or only one that is unheard. The guard
for that asked for two offers of any kind from all cells but two. In both seeds, the name's three keepers were:

| Seed | Its own cell, still copying | Unheard | Taken as heard |
| --- | --- | --- | --- |
| 34000168 | c1 | c8 | c4: a relay that hid cards, and a replacement that did not vouch |
| 34001173 | c6 | c5 | c3: the same |

So a replacement said that it lacked no card too early. The card was still on its cellmates' disks.

**Fix.** In that guard (`heardOfLaterNames`), a cell has told what it was given only if two of its relays vouch, or if the roster shows that
its relays came together and two of them have sound stores. A cell that has since been replaced or retired is heard through the relays that left it.
All cells but two must have told, unless every relay of the others has offered, and so there is nothing to wait for.

**A first fix was too narrow.** It doubted a cell only while its burn was listed, and believed any cell of which all had offered. That left four ways:

- The burn had dropped off the roster.
- In the relay's own cell, one cellmate lied and the other had lost its disk.
- A keeper had been replaced whole, and its new relays passed for sound.
- A keeper had been retired, and was not counted at all.

**Test.** `TestAnEmptyStoreDoesNotSpeakForWhatItsCellWasGiven`, with each of those, a replacement and a lost disk.

**Cost.** A new relay waits longer to speak for its names while three cells cannot vouch and one of their relays is unheard. Delivery does not wait for that.

**Wrong guess.** That a recent change had caused it, since 4,500 earlier seeds had passed. None of the five suspects touches this rule.

**Left as it is.** On the operator's word (`--last-desk`), any two relays of each other cell are enough.

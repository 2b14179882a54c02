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

**Fix.** In that guard (`cellsWithMoreToTell`), a lost store counts only once it vouches. So does each relay of a cell that has
had a burn, since a roster does not name the replacement. A cell of which all have offered counts as before.

**Test.** `TestAnEmptyStoreDoesNotSpeakForWhatItsCellWasGiven`, with a replacement and with a lost disk.

**Cost.** A new relay waits longer to speak for its names while three cells each have a relay unheard. Delivery does not wait for that.

**Wrong guess.** That a recent change had caused it, since 4,500 earlier seeds had passed. None of the five suspects touches this rule.

**Not checked.** A replacement that is still unstocked when its burn drops off the roster's list counts as before.
So does a relay's own cell, if one cellmate lies and the other has an empty store.

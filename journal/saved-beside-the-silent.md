# `saved` still waits for a silent relay or mirror

**Problem.** Beside one dead relay or mirror, each `send` takes 12 to 40 s to show `saved`. The target was 2 floors and 2 s. **It is missed:** no rule is both safe and quick.

**What `saved` needs.** With one liar in a cell, two receipts put a letter on an honest disk, under any roster. The roster matters only once two relays of the recipient's cell are seized, and the operator has
burned them. So the question is never asked in a sound network, and we may not assume that the relays that vouch are honest or in the operator's reach.

If the burn has reached two honest relays of any cell, no roll can have two of every cell. A quorum of that size is then safe, and that is the usual burn. But promise 3 also covers a burn that only a mirror has,
or only one relay. The device then sees every other relay vouch, and one source keep silent. It sees exactly the same beside a dead one, until the slow one answers. A rule that says `saved` after 2 s in one case
says it in the other, which is [N16](bugs/short-wakes-saved-on-burned-relays.md). Nor does it help to have relays say that the silent one is down. Seized ones would say so, and honest ones that are cut off from it believe it.

The model in `internal/testkit/model/saved` agrees:

| Is it safe, if the burn is at | two relays of a cell | only the mirror | only one relay |
| --- | --- | --- | --- |
| The whole search | yes | yes | yes |
| Two of every cell, and the mirror | yes | yes | no |
| Two of every cell | yes | no | no |
| All sources but one | yes | no | no |

We built the two middle rules in 43695860, with the search going on behind them, and took them back in 00083d37. These are the seconds until a short command shows `saved` in the simulation,
on LTE and on a satellite link, with four cells and one seed:

| Beside | The whole search | Two of every cell, and the mirror | Two of every cell |
| --- | ---: | ---: | ---: |
| nobody silent | 1.1, 3.9 | 1.1, 3.9 | 1.1, 3.6 |
| a relay whose machine refuses the dial | 2.4, 5.9 | 1.1, 3.9 | 1.1, 3.6 |
| another cell's relay without power | 12.2, 17.5 | 1.1, 3.9 | 1.1, 3.8 |
| a home relay without power | 18.5, 40 | 1.1, 4.0 | 1.1, 3.9 |
| a silent mirror | 40, 40 | 40, 40 | 1.1, 3.6 |
| Tests of wakes and short commands that fail | 0 | 9 | 17, N16's among them |

Adding a second for the absent relay's datagram would probably pass most of those nine, since their honest relay is prompt. That is only less time for the silent under another name, so we did not try it.

**What did change.**

- `send` prints its line as soon as it has it. It used to close the device first. It still stays 3 s and the link's time for a silent source, or 13 s if the last command left early, because a device that only runs
  short commands has no other time to find a roster. So it does not exit promptly there.
- The simulation no longer takes the sender's word that it has searched. It fails any `saved` that comes after an honest source in reach has had a newer roster for a minute.

Mail leaves and is delivered without this wait. Commands within 30 s share one search, and one beside a `driftwood run` that is a minute old does not wait at all.

# Open faults that have no expected-to-fail test

A seed replays only at its commit.

| Run | What happened | Cause |
| --- | --- | --- |
| `Moving` 43002026 at 06d7d760 | A saved letter was only on a burned relay, and no loss was reported. That relay was not destroyed. | Two faults in 2 s: the other holder's disk went back within the second that a stamp takes to cover new mail, and the burn came before it was refilled. |
| `Moving` 42000692 at 93be3169 | After three faults in a row, a cell was not called safe again. No mail was lost. | [Known](bugs/a-refilled-store-stays-lost-after-hasty-burns.md) |
| `Keepers` 41002046 and 41000155 at 832e7d78 | New cells waited for the desk before they would say who is enrolled. | [Two rosters had one date](bugs/rosters-of-one-date.md) |
| `Keepers` 41002509 at 832e7d78 | A rival card took over a minute to reach two relays. | [Gossip is random](bugs/rosters-of-one-date.md#a-slow-spread-in-the-same-sweep) |
| `load-and-check-3`, seeds 58202, 4101 and 7101 | A saved file was not fetched, and a roll call's table was wrong. | [They did not recur](checks-of-teams-and-roll-calls.md), and their records are gone. |
| An upgrade under load, seed 59302 | It timed out. | Not traced |

## Leads that nobody has followed


# Open faults that have no expected-to-fail test

A seed replays only at its commit.

| Run | What happened | Cause |
| --- | --- | --- |
| `Fickle` 34001206 at eaff3a64 | A device had not come to rest after two minutes. | It was giving its relays 240 key marks, at one a second. |
| `Harsh` 34001197 at eaff3a64 | A message to the device's own name was needlessly marked as a possible repeat. | Not traced |
| `Harsh` 32001755 at 1120191b | A recovered message's file stayed `pending`. | That is mended, but by reading `owesFiles` would still fail such a run. |
| `Fickle` 61000084, on code that was never committed as it ran | A sender that uses only bridges did not learn within two minutes that its mail was delivered. | Not traced |
| `load-and-check-3`, seed 59111 | A folder that was put back sent a cancelled text. | Not proved |
| `load-and-check-3`, seeds 58202, 4101 and 7101 | A saved file was not fetched, and a roll call's table was wrong. | [They did not recur](checks-of-teams-and-roll-calls.md), and their records are gone. |
| An upgrade under load, seed 59302 | It timed out. | Not traced |
| `walk-and-check`, 2 runs of 21 | A new phone got camp mail that had been read, with no mark. | Not traced. `camps.md` states such a limit. |

## Leads that nobody has followed

- The first few key marks of a run are not confirmed. A running copy's repeated ack may hide a gap.

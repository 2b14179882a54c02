# With a cell down, `sync` and `leavers` revoked people who stay

Found by an independent test of the desk's fixes. All four were new since 5.0.0, which did nothing at all while a cell was down.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `sync` revoked someone with a new contract, and with `--revoke-missing` someone with a new id. | Rows that wait for a silent cell were dropped before the guards saw them. | The whole export is planned first. Its doubts stop the run, and nobody is revoked whom it keeps. |
| `leavers` at a second desk revoked a duty address's last device. | Only the first device's card showed that an address is a duty address, and its cell was silent. | Any of its devices shows it. |
| A new desk rewrote `people.csv` with 9 of its 20 rows. | The file is made from the ledger, which lacked those who wait. | While such a row waits, neither it nor the directory's list is written. |

Revoking only plain leavers whenever a row waits would have been shorter, but `--revoke-missing` would then do nothing for as long as any cell is down.

**Cost.** With a cell down the export is planned twice, and `people.csv` may stay out of date until it is back.

**Tests.** `TestASilentCellRevokesNobodyWhomTheWholeExportKeeps`, `TestAPlanSaysThatItLacksSomeoneWhoWaits` and `TestADutyAddressIsKnownByAnyOfItsDevices`.
Scripts: `bug-ops-sync-revokes-a-…` (two), `bug-ops-leavers-revokes-a-duty-desk-while-a-cell-is-down` and `bug-ops-sync-drops-rows-from-people-csv-while-a-cell-is-down`.

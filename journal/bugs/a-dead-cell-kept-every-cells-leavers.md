# A dead cell kept the leavers of every cell

**Who found it.** An independent check of a load under faults.

**How it showed.** With one cell of four down, `sync` stopped at its preview, and a leaver in a healthy cell went on sending.

**Cause.** `readAll` needed every cell.

**Fix.** `sync`, `leavers`, `names`, `duty` and `directory` do what they can in the cells that answer, name the rest, and fail. A known leaver in the silent cell is noted, as by `revoke`.

**Cost.** None.

**Tests.** `leavers-outage.txtar`, `TestPlans`, `TestStatusWarnsUntilEveryCellsDevicesAreTold`. The script is `v5-record-a-dead-cell-keeps-leavers-of-every-cell`.

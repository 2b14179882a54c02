# Three harsh seeds that failed

Each now has a fix and a directed test: [the first](dates-passed-for-proof-of-order.md), [the second](a-backups-text-passed-for-new.md) and [the third](two-sealings-waited-for-each-other.md).
Seeds shift with any change, so replay each at its commit, with `-run 'TestHarsh$' -seed N -seeds 1 -story -v`.
The first two are of 20,000 runs, and the third of 14,400.

| Seed, commit | What fails | What its story shows |
| --- | --- | --- |
| 41002924, c34ca1a7 | A message arrives after a later one, and is not marked as late. | It had been saved only by the relays of a thief who held the root key. |
| 41000080, c34ca1a7 | A message arrives again, after a later one. | The device wrote to itself. All three relays of its cell were then replaced. |
| 31005335, 29906711 | 53 messages have arrived, but are not `delivered` two minutes after the faults have healed. | A restored and copied device wrote to itself. |

# What the fixes since 3.0.0 cost

`bench/run.sh cell driftwood none` ran at 17cefac5 and at f1069222 in turn, three times each, on an idle machine with 32 AMD EPYC cores.
The table has the median and the range. Every run kept the promises.

| | 3.0.0 | f1069222 |
| --- | ---: | ---: |
| Server CPU a message, µs | 425 (406 to 437) | 437 (425 to 444) |
| p99 wait, ms | 6.4 (6.2 to 7.0) | 7.5 (7.4 to 7.6) |
| Median time until saved, ms | 7.8 (7.7 to 7.9) | 8.8 (8.7 to 8.8) |
| p99 until saved, ms | 13.5 (13.2 to 13.9) | 14.8 (14.7 to 14.9) |
| Link bytes a message | 1,589 (1,588 to 1,594) | 1,596 (1,589 to 1,614) |

That is one calm cell on loopback. Each file in [`bugs/`](bugs) has what its own fix costs under faults.

## Before the release

17cefac5 and 06d7d760 took turns, three times each. [Performance](../docs/performance.md) has the tables.

- The median time until saved rose from 8.2 to 9.2 ms. The highest rate, CPU, bytes and photos did not change beyond the spread of the runs.
- In the worst run, a failing relay adds about one round trip more to a text's p99. Our guess is the rule that a device sends only as fast as answers come. We did not test that.

17cefac5 and 832e7d78 each ran the three fleet scenarios once, with 16,000 devices. [The last section](#rosters-in-the-fleet) has the rosters' times.

| | 3.0.0 | 832e7d78 |
| --- | --- | --- |
| `fleet-burn-storm`: relays' CPU seconds; bytes on devices' links, a send | 985; 7,098 | 991; 6,906 |
| `fleet-mixed-window` | 3,233; 12,389. It broke promise 3 five times. | 3,075; 14,200 |
| `fleet-freeze` | 1,550; 4,609 | 1,725; 4,568 |

[The commands](../docs/command-times.md) ran once at 3275e6cd, at a load of 50 to 200, and not beside 3.0.0. For 40,000 people, `bridges deal` took 177 s where 3.0.0 had taken 45,
and the list of bridges 149 s where it had taken 18. That is more than the load slowed other commands, so it is probably a cost of the fixes.

## The release's own code

17cefac5 and 2e5276d1 took turns at `bench/run.sh cell driftwood none`, three times each. The host was busier than before, so the ranges are wider. Every run kept the promises.

| | 3.0.0 | 2e5276d1 |
| --- | ---: | ---: |
| Median time until saved, ms | 8.8 (8.1 to 8.9) | 9.3 (9.1 to 10.6) |
| Server CPU a message, µs | 515 (469 to 546) | 496 (482 to 577) |
| Link bytes a message | 1,594 (1,592 to 1,600) | 1,589 (1,589 to 1,596) |

That agrees with the manual's figures. This cell is never quiet, so it does not show what [the stamp after a quiet second](bugs/a-rollback-before-the-next-stamp.md) costs.

## Rosters in the fleet

| Seconds until the last device holds a new roster | LTE | 3G | 2G | 30 kbit/s | 2 kbit/s | 2 kbit/s, in 3.0.0 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `fleet-burn-storm`: one burn | 0.8 | 1.0 | 1.1 | 2.9 | 30 | 53 |
| The same: a cell is replaced as 4,000 devices return | 12 | 10 | 14 | 14 | 28 | 28 |
| `fleet-mixed-window`: the slowest of three rosters | 10 | 9.7 | 11 | 13 | 45 | **80** |
| `fleet-freeze`: a hostile relay is burned | 1.3 | 1.3 | 1.3 | 2.2 | 40 | 41 |

No promise was broken. In the storm, the burned cell was safe to burn again after 1.4 s, and the replaced one after 1.8 s.

**Method.** Each row is one run of 4.0.0, shortly before its last fixes, with `--scale 0.4 --cells 20`. All the [shares](../docs/lab.md#run-on-several-machines) ran on one
machine with 32 AMD EPYC cores, which was a third to a half idle. Devices kept their stores in memory and did not crash, links were shaped above TCP, and there was no mirror.
A machine with no CPU to spare can miss the minute.

# What the fixes since 3.0.0 cost

`bench/run.sh cell driftwood none` ran at 17cefac5 and at 41a7f09f in turn, three times each, on an idle machine with 32 AMD EPYC cores.
The table has the median and the range. Every run kept the promises.

| | 3.0.0 | 41a7f09f |
| --- | ---: | ---: |
| Server CPU a message, µs | 410 (397 to 445) | 432 (429 to 452) |
| p99 wait, ms | 6.6 (6.6 to 6.7) | 7.1 (6.7 to 7.2) |
| Median time until saved, ms | 7.7 (7.7 to 7.9) | 8.7 (8.7 to 8.9) |
| p99 until saved, ms | 13.7 (13.4 to 13.7) | 14.4 (14.3 to 14.7) |
| Link bytes a message | 1,593 (1,592 to 1,614) | 1,594 (1,588 to 1,595) |

That is one calm cell on loopback. The highest rate, thin links, fleets and the commands were not measured again.
Each file in [`bugs/`](bugs) has what its own fix costs under faults.

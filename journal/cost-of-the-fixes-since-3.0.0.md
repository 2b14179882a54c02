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

That is one calm cell on loopback. The highest rate, thin links, fleets and the commands were not measured again.
Each file in [`bugs/`](bugs) has what its own fix costs under faults.

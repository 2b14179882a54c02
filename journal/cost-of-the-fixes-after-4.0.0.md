# What the fixes after 4.0.0 cost a calm cell

The fixes touch the inbox, the outbox and a relay's store, so we timed `bench/run.sh cell driftwood none` at `9c0ff8c4` and at `0bbd1d06`, in turn, three times each, on an idle machine of 32 cores.

| | 4.0.0 | After |
| --- | --- | --- |
| Relay CPU a message, µs | 442, 447, 439 | 463, 442, 487 |
| p99 wait, ms | 7.1, 7.4, 6.6 | 7.3, 7.2, 8.2 |
| Median until saved, ms | 8.8, 8.8, 8.8 | 8.9, 8.8, 9.1 |
| Relay memory a device, KiB | 114, 113, 114 | 119, 118, 117 |

Every run passed the checker. Memory is about 4% higher. The median CPU is 5% higher, but the ranges overlap, so three runs do not settle that. Neither was traced.

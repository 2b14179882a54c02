# The relay's speed

Each figure is of three runs in turn with 4.0.0, on a 32-core AMD EPYC virtual machine. A relay has two of its cores. Three benchmarks ran side by side.

| | 4.0.0 | Now | The change |
| --- | ---: | ---: | --- |
| Refill, 50 letters a pair, letters a second | 23,500 to 29,900 | 51,700 to 55,300 | Checks in batches on both cores, and one read of each row |
| Refill, one letter a pair | 11,400 to 12,700 | 23,300 to 23,800 | The same |
| A saturated cell, messages a second | 20,400 to 25,200 | 31,500 to 35,600 | [Young letters](young-letters.md) |

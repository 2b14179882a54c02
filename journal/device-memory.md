# A device in 4 MB

**Problem.** The aim was 4 MB of PSS for `driftwood run`. Measured: the median of 50 daemons on one
32-core machine, on nine relays, each a few seconds after sending and receiving five messages. The
program's 10 MB of file pages are shared, so one daemon alone on a machine shows about 14 MB.

| setting | PSS | of it anonymous |
| --- | --- | --- |
| `GOMAXPROCS(2)` in the program, collector at 25% | 4,315 kB | 4,068 kB |
| `GOMAXPROCS(2)`, collector at 50%, `FreeOSMemory` after 5 s without events | 3,992 kB | 3,728 kB |
| the same, with `GOMAXPROCS=2` in the environment | 3,369 kB | 3,104 kB |

We chose the second. Package initialisation was not the cause that we expected: the largest
allocates 11 kB. The last row shows what the runtime sets up for 32 cores before `main` can lower
the number, which a device with few cores does not pay.

The loop is a mutex, so `device.Device` calls straight into it and has no goroutine or queue of its
own. The library sets nothing in the runtime: that is the app's business.

A large store costs more. Just after an 8 MiB message, with 100,000 in their history, two daemons
had 5 and 8 MB of anonymous memory, and about 19 MB of file pages, which the system can take back.

# An overload can feed itself (K24, K25, K60, RS9)

**Open.** Found by [runs of large fleets](../fleet-3.0.0.md), the simulation (K60), and an independent test of the roster's paths (RS9).

**K24 and K25.** Every device probes and dials each relay that misses the roll, in each of promise 3's minutes. Mail and its repeats [are now bounded](mail-filled-a-link-that-had-slowed.md) while nothing is answered, but those visits do not fall.
A silent relay may pass only TCP, and be the only honest one, so fewer dials would break promise 3 for it. No fix has been tried.

**K60.** A cell of 50,000 needs 42 s for its first handshakes, and the test allows 76 from the first start. Each refusal for every device adds 10 s, and a device starts with three calls.
So only a device that called one relay at a time, by appointment, could pass. That was not built.

**RS9.** We played `fleet-mixed-window` on 60 relays with little CPU, on a machine that was busy with other work too. Each time the overload ended once the CPU was back, and no message was lost.

| Each relay had | Devices | The slowest roster |
| --- | ---: | ---: |
| 2.5% of a core, before the ledger | 4,000 | 53 s |
| 1% | 2,000 | 139 s |
| a share of one busy core | 3,000 | 153 s |

It was the relays that were late: their logs show them taking the roster over more than two minutes. We did not trace why. A roster waits behind other frames on their links, but many also reported that their disks did not answer.
Relays could ask each other by datagram, which passes the backlog. That was not built.

**Tests.** `TestKnownDialsToStalledRelaysFallWhileTheStallLasts` shows the first cause, but not a collapse. `TestKnownEveryDeviceHasALinkAMinuteAfterAMassStart` shows K60, and `TestKnownARosterPassesTheBacklogBetweenRelays` the likely cause of RS9.

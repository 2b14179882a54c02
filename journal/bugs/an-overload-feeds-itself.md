# An overload fed itself, and held the roster up (K24, K25, K60, RS9)

**Found by** [runs of large fleets](../fleet-3.0.0.md), the simulation (K60), and an independent test of the roster's paths (RS9).

**How it showed.** We played `fleet-mixed-window` with 2,000 devices on 60 real relays, and held each relay to 1% of a core by signals. That is too little for the workload.
After a minute, under 4 messages a second were saved, and a roster took up to 162 s to reach the devices.

**Cause.** A profile gave half of the relays' time to handshakes, and a tenth to all their open links. Those fell a minute behind, and the roster with them.

| What fed it | Fix |
| --- | --- |
| The door paced handshakes by the clock, down to a floor that a starved relay cannot keep up with. Each has a goroutine, and all links share one. | While the links are far behind, handshakes in both directions take turns with their rounds. |
| A relay hung up on each peer that was 30 s behind, dialled it again, and tried a detour too. | It keeps the link for 3 minutes if the peer shows that it runs. No detour goes through a relay that is behind. |
| Relays passed on requests that their devices had long since repeated. | A peer that is 12 s behind is passed none. |
| A roster waited behind all other frames. | A relay asks the peers that are behind by datagram. |
| A device whose proofs were late shook hands with every relay in turn, 15 a minute. | After eight that let it in to no avail, that falls to one in 48 s. |

| Seed | The slowest roster, before | After | Saved in three minutes, before | After |
| --- | ---: | ---: | ---: | ---: |
| 1 | 162 s | 35 s | 2,201 | 7,111 |
| 2 | 139 s | 22 s | 6,191 | 17,265 |

Each figure is of one run, on a machine that had other work too. Seed 1 had a first form of the fix. Both runs with it kept every promise, and neither did before.
Nothing was run with the 200,000 and the million devices of K25 and K24.

**Cost.** One `Echo` every 20 s on a busy link between relays.

**Dials to a silent relay cannot fall.** It may wake at any moment as the only one with a new roster, on a network that by then passes no datagrams. So promise 3 needs a dial in each minute, which is what it gets.
`TestAStalledRelayIsDialledJustOftenEnough` holds both sides of that. It replaces an expected failure that wanted the dials halved.

**Tests.** `internal/endpoint/starved_test.go`, `TestADeviceThatGuestsDoNotHelpSoonMakesFewHandshakes` and `TestHandshakesTakeTurnsWithTheRoundsOfAStarvedHost`.

**Wrong guesses.** That devices' visits to silent relays were the only loop. The relays' own dials took a fifth of their time.

## Open: K60

A cell of 50,000 needs 42 s for its first handshakes, and `TestKnownEveryDeviceHasALinkAMinuteAfterAMassStart` allows 76 from the first start. Each refusal for every device adds 10 s, and a device starts with three calls.
We tried having a device call one relay first, and keep to its appointments even while it has no link. The table gives the wait for the last device's first link, where the test allows a minute.

| The other two relays are called after | As now | Keeping appointments |
| --- | ---: | ---: |
| at once | 330 s | 506 s |
| 10 s | 461 s | 526 s |
| 30 s | 340 s | 489 s |

Each is one run. None helps, and each would let one dead or lying relay keep a device waiting, so none was kept. Why they do not help was not traced.
A device gets the roster without a link, by datagram or from a mirror: `TestARosterReachesEveryDeviceDuringAMassStart`.

With two doors and the third dial held back, the last first link took 115 s in a cell of 25,000, and 305 s in one of 50,000, in one seed. A cell of 10,000 needs under 5 s. The simulation has no doors. In the first 16 s the larger
cell's devices call seven times each, since a refusal comes at once, and those refusals alone cost its relays over a minute. So a fix must keep a device without a link to about two calls.

### Booking the first link

The test's largest cell needs 44 s for its first handshakes, and 22 s for the two refusals that each device's first two dials meet. That leaves 10 s of 76, if the three relays' shares are even, and they differ by a sixth.
A trace showed where the rest goes. A device calls a full relay five times in 4 s, since the others' put-offs do not count as being turned away. Devices that have a link call the other two every 10 s.

We had a full relay book even the callers that cannot wait. A device that two relays had turned away then made only that call, and left the rest for over a minute. The commit "Try booking the first link of a device
that a full relay turns away" has it, and the next takes it out. These are the seconds until all have one link, and all three, in one seed.

| Devices in a cell | As it is | Booked | Only a rest of twice the put-off |
| --- | --- | --- | --- |
| 12,500 | 22, 47 | 21, 101 | 22, 47 |
| 25,000 | 126, over 146 | 60, over 146 | 106, 126 |
| 50,000 | over 146 | over 146 | 266 |

Early appointments fall while refusals still take all the relay's time, so they are booked again and the book overflows. Visitors would fill it too, since a relay cannot tell them from a first link.
What would fit is one refusal for each device: a start that dials one relay, or a line that holds callers in the kernel for a minute.

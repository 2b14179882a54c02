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

## K60: a mass start

A cell of 50,000 needs 42 s for its first handshakes, and `TestEveryDeviceHasALinkAMinuteAfterAMassStart` allows 76 from the first start. Each refusal for every device adds 10 s, and a device starts with three calls.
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

### The fix: a long line

A caller at the inner door, or with an admitted link's ticket, may now stand in line for 20 s, and not 4. So a device's first dial is not refused, and its second costs the one refusal that there is time for.
Visitors keep their short line, since they give up after about 8 s. The device makes no other call while its first dial stands in line, but only if a second home relay has said that it is busy too (`links/line.go`).

These are the seconds from the first start until all have a link, with starts over 16 s, in the simulation. The test allows 76 at 50,000.

| | 12,500 | 25,000 | 50,000 |
| --- | ---: | ---: | ---: |
| Before | 22 | 131 | 316 |
| Only the device's restraint, and put-offs three times as long | 24 | 46 | over 200 |
| With a line of 10 s; of 20 s; of 60 s | 20; 20; 20 | 46; 34; 34 | over 200; 72; 74 |
| A line of 20 s, and the old put-offs | 22 | not run | over 100 |
| Kept: each put-off is longer by twice the line, and a device that has stood in a long line leaves the other two for twice that time | 20 | 36 | 72 |

At 25,000 no device waits over 21 s from its own start. Three seeds gave 71 to 73 s at 50,000, so there is little to spare: the floor is 55 s. A device that gave up its place 10 s before its appointment took 85 to 109 s.

**On real programs** we used the model with `--cells 3 --fleet 5000000 --packets 0 --rush 16 --lead 80`, which is cells of 50,000 on relays of two cores, in one run each. Before, 0.8% had no link after 90 s, and devices
made 67 dials each. Now all have one after 56 s, with 12 dials. With four cores a relay, 25,000 took 18 s even before, so the simulation's price of a handshake is that of a small relay.

**Cost.** All three links come later in a cell that is only just overloaded: 57 s, and not 46, at 12,500. If the relay of the first dial accepts and then hangs while a cellmate is busy, the device waits for its appointment there,
which is up to 65 s, and not 5. The search's visits keep their times. A long line may take 7,168 of the 8,192 places for handshakes.

**The simulation has no doors,** so it lets a relay's own devices into the long line at once. A real first dial tries the outer door first, which costs the relay another connection.

**Tests.** `internal/endpoint/collapse_test.go`, and `TestOnlyAnAdmittedCallerMayStandInALongLine`.

## K41: with no filter, partly mended

Found by [the model](../collapse-model.md). Late rolls set off visits, and those kept the rolls late. [The tide](../the-tide.md) has the cause, the fix and its tests. A start at 22,000 packets a second now stays calm, and a collapse ends at 65,000.
**It is open below that.**

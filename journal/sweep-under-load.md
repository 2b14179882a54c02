# A sweep that does not feed an overload

A device without a word must try every relay in time for P3. It cannot tell a captured home cell
from a slow network, so an overloaded fleet swept as one, and the handshakes kept it overloaded. The
first run of 500,000 devices never got past its start.

## What the loop was

A simulation gives 100 devices one shared queue of work, priced as if there were 4,000 to a relay,
with half the time going to mail. It starts with a backlog and sees whether that drains.

| Backlog at the start | 2 s | 3 s | 8 s | 12 s | 15 s |
| --- | ---: | ---: | ---: | ---: | ---: |
| Before: drained after | 6 s | never | never | never | never |
| Now | 5 s | 7 s | 23 s | 54 s | never |
| Dials, now | 0 | 0 | 5 | 105 | 17,575 |

The first guess was that the sweep alone was to blame. With only the sweep slowed, 8 s still never
drained. A late word was asked for again every half second, from two cells at a time, and that was
enough. The device still had 19 s of good word left, and no reason to hurry.

## Options

| Option | |
| --- | --- |
| A relay says "busy", and the device waits | A captured home cell would say so for ever. |
| A probe of the version with no handshake | Needs no proof, since whoever can forge it owns that path. But it saves only the cryptography, and the test network ran out of packets first. Not built. |
| A finished handshake with another cell's relay counts as its word | Cannot be forged, but under overload handshakes are slower than words. Not built. |
| Spend the time that P3 leaves | Kept. |

The sweep now works back from its deadline, 43 s after the last good word was asked for. It dials
one relay every 4 s, and rushes only through what is left. A device with a word gives each pick 3 s,
and after a slow word it asks sooner by as much. A liar can trigger both, and gains no time by either.

It costs a device whose home is blocked up to 43 s to find one relay among many, where it took about 17.

## Who else dialled

- **A replacement** had 12,500 devices within 3 s. A handshake cost its two cores about 2.7 ms in all,
  not the 0.25 that was assumed, and it was not ready for 29 s. Relays now say how many links they
  have, and a device with two home relays spreads its dial by that. The same run was then safe to
  burn again after 4.6 s. A fixed 30 s would have been simpler, but slow for every small cell.
- **A cell whose relays ran late** lost its links, and its devices redialled every 4 s. It had not
  recovered two minutes after the traffic stopped. Their later dials are now spread too. No run has
  since pushed a cell that far, so this is not shown to be enough.
- **A device whose link returns** has about ten dials of its sweep pending, and they all get through.
  Now they wait 2 s behind the first that connects. The other cells' p99 of texts in a storm went from
  1.65 s to 0.9, with other changes. At first the slowest device on 2G got worse, 8.8 s against 6.7:
  a guest's time could run out in the middle of the handshake that the others waited for. With
  2 s more for a guest it took 5.6 and 5.8 s.

## What is left

200,000 devices that started within 16 s on 48 relays of two cores never all connected. They needed
more than 30 s of handshakes, which was then a starting device's deadline. The devices' machines, at
1,500 to a core, were saturated by their own dials too. The deadline is now 43 s and a relay paces
handshakes by their measured cost, but that start was not tried again. An overload that outlasts the
deadline still ends in a rush, because P3 demands one. [A later look](blackout.md) found that relays bear it, and that
the "never" above comes from a model that turns no handshake away.

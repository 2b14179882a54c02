# A lying home relay delayed the dials on a longer round trip

It broke promise 3, and is fixed.

**How it showed.** In the simulation, with 60 relays, a device on LTE loses UDP just after a roll, and its round trip grows from 60 ms to 2 s. Two relays stay in reach.
One is in another cell, and alone has a new roster. The other is a home relay that withholds the roster and the roll. The roster took up to 99 s.

**Cause.** We first blamed the liar's late answers. But any answer did it. Times count from the last roll.

| Seconds | What the device did |
| --- | --- |
| 29 | The liar's answer showed a longer trip, so the link's rate was forgotten. It then counted as 2 kbit/s, and was no longer silent. |
| 33 to 52 | It sent each relay a datagram at that pace, since datagrams had passed before. The pass stopped for 6 s behind its own dials to the other home relays. |
| from 52 | It began the second of four passes. Dials wait for those, and then leave 4.6 s apart. |

A silent link rushes all its dials at 52 s. So one word from a liar cost the device its rush.

**Fix.** The rush now comes whatever the link seems, if all of these hold (`fresh/rush.go`):

- The link was quick at a relay's last word, and only one relay has been heard directly since it turned slow. A tunnel does not count.
- Fewer than three datagrams have been answered since the roll was due, and no claim is being fetched.
- The device's own bytes do not fill the link for over 15 s.

A guest's handshake then does not wait behind the liar's tunnel. And dials to silent home relays wait for a thin link's first pass, which matters if the link has really fallen.

| Late runs, and the slowest | Before | Now, on other seeds |
| --- | --- | --- |
| The liar answers checks at once | 12 of 12; 99 s | 0 of 100; 57.9 s |
| It answers 30 s late | 8 of 12; 97 s | 0 of 100; 57.9 s |
| It answers 5 s late | 12 of 12; over 180 s | 0 of 24; 57.8 s |
| At once, and the link falls to 30 kbit/s too | 12 of 12; 100 s | 0 of 24; 58.4 s |
| At once, with UDP, and the link falls to 2 kbit/s (the same seeds) | 10 of 59; 71 s | 1 of 60; 100 s |

The third and fourth rows were run before the last change, to the guests' handshakes. Without that change the second row had 3 late runs of 100. The last row gains only from the rule for home dials: with the rush alone it was 4 of 24, as before.

**What it costs.** A link that has really fallen, and is late anyway, is later for the rush. That is the last row's slowest run. Nothing was run on real packets.

The model of `TestAnOverloadedFleetRecovers` was run with 100 devices, also before that last change. A calm fleet (one seed) and one that is 8 s behind (four, as below) sent the same visits, datagrams and bytes as before. So did one whose delay grows to 12 s.
A fleet that starts 11 or 14 s behind does not recover in two minutes, with or without the change. Its visits were 54,533 before and 54,166 after.

**What failed.** At first the rush asked only that no datagram be answered. It then also came on links that mail had filled, where late runs rose from 5 to 15 of 64. With the first and third conditions they are 5 again.

**Not covered.** Two lying home relays, or a liar that answers datagrams while no other relay's pass, can still hold the rush off. So can a first minute that ends with no honest relay in reach. These were only reasoned.

**Tests.** `internal/endpoint/long_trip_test.go`.

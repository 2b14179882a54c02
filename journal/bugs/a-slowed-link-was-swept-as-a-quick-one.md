# A link that had slowed was swept as a quick one

Covers `fleet-mixed-window` on links that carry packets, and part of [the throttled link's jam](throttled-links-jam.md).

**Who found it.** `fleet-mixed-window` at 0.05 on one machine. Three of its 20 devices at 2 kbit/s took up to 102 s for a roster.

**How it showed.** A packet trace showed them dialling three relays a second for minutes, on a link that carries one handshake in five seconds. Nearly every packet was dropped.

**Cause.** Their rate had fallen from 30 or 100 kbit/s. A device forgets a link's rate only when its round trip grows fourfold, and these had been long already. It lowers the rate
only when exchanges finish, and under its own dials none did. So the link never counted as thin.

**Fix.** A datagram that takes over 3 s has stood in a queue, since nobody repeats one. If no path is alive, or the paths are slow too, the link then counts as thin for three minutes.
The dials that are still under way are ended and made again at that pace. A handshake that is given up is reset, so the kernel stops repeating its hello.
Such a link passes datagrams, so the thin link's search keeps the minute on it.

| With 63 of 400 devices slowed from 30 to 2 kbit/s, one run each | Late rosters | Longest wait |
| --- | ---: | ---: |
| Before | 10 | 142 s |
| The link counts as thin | 5 | 84 s |
| And its dials are ended | 0 | 44 s |

Other work loaded the machine, less so in the last run.

**Tests.** `jam_test.go` in `endpoint/links` and `endpoint/fresh`, and `TestAnAbandonedHandshakeDropsItsUnsentBytes`.

**Cost.** A good link can be taken for a jammed one, as when the device sleeps while a datagram is out. Until three minutes pass or the network changes, its second and third home links then open
19 s apart, and its keep-alives come every 16 s. Its mail keeps the measured pace, which the fix that was taken back did not.

**A lead.** The lab gives devices a dialer of its own, to which a dial's time limit does not apply. So its stray dials last longer than a real device's.

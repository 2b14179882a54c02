# The search jammed its own link (K53, K59)

**Found by** `bench/links.sh honest` (K53), and the simulation of 300 relays (K59).

**How it showed.** Among 59 liars, a roster took up to 104 s at 30 kbit/s on real packets. Among 300 relays that do not lie, it took over 150 s at 16 kbit/s.

| Cause | Fix |
| --- | --- |
| Each liar was dialled as soon as its claim was refuted, and then sent a forged roster of 6 kB. | On a slow link those dials wait until no new claim is being refuted, and each gets the time of a roster. |
| A relay whose answer was only late was dialled too. | Its answer ends that dial. |
| With all 128 sockets in use, each was closed after 2.5 s. So on a round trip of 2 s, half a second of queue threw every answer away. | A socket lasts twice as long as the quickest of the last 16 answers took, up to 5 s. |
| The queue then marked the link as the thinnest, for three minutes, while 30 answers a second were coming. | 64 answers at more than a thin link's pace raise the rate, and end the jam. |

They now take 40 and 35 s at most, over 21 phones and 8 seeds. The case of 300 relays at 256 kbit/s without UDP takes 38 s.

**Cost.** On a slow link among many liars, an honest relay whose pieces were all lost is dialled later.

**Tests.** `TestForgedRostersDoNotCrowdOutTheSearchOnASlowLink` and `TestTheOneHonestRelayOf300IsFoundOnASlowLink`. The simulation had missed the first because its links dropped no datagram, and its liars lied only by datagram.

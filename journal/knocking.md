# Knocking, to find that a link is back

**The problem.** Nobody tells a phone that a break has ended. It found out when the kernel next repeated a packet, or when a
dial's own back-off ran out. After a break of 10 s on LTE, whose floor is 0.2 s, one return in ten took over 5 s.

**The rule.** A device whose home relays have all failed to answer a check dials one of them twice a second, or twice a round
trip, and gives up each dial before the kernel would repeat it (`endpoint/links/knock.go`). After two minutes the gaps grow,
and after five it stops. A thin or jammed link does not knock, and nor does a device whose relays answer but are busy.

**Figures.** `bench/run.sh returning WORKLOAD cut`, on real packets, with one relay of each cell cut off. One run of 16 phones
for each link, on a busy machine. Seconds until a text has arrived both ways, as median / p90 / worst.

| | 60 ms | 300 ms | 700 ms | 2 s | Bytes a device |
| --- | --- | --- | --- | --- | ---: |
| Break of 10 s, before | 0.5 / 5.2 / 8.4 | 1.9 / 2.4 / 2.4 | 2.7 / 4.2 / 4.4 | 3.6 / 6.8 / 7.0 | 20,817 |
| with knocks | 0.5 / 1.0 / 2.2 | 1.3 / 1.5 / 2.0 | 2.7 / 3.1 / 3.5 | 4.8 / 8.2 / 8.2 | 21,744 |
| Break of 2 min, before | 0.8 / 2.5 / 3.5 | 2.0 / 3.0 / 3.0 | 3.4 / 6.3 / 6.7 | 10.0 / 13.3 / 13.7 | 37,293 |
| with knocks | 0.4 / 0.7 / 0.7 | 1.4 / 1.9 / 2.1 | 3.1 / 3.2 / 3.2 | 8.3 / 10.0 / 10.4 | 45,862 |

Wakes of 1 to 5 s after a break of about a minute carried both texts in 66 of 128 cases, against 51. That workload allows at most
80, since no link survives such a break, and the floor alone is longer than the other 48 wakes.

**The price.** A short break on the 2 s link is a second slower, since a knock can replace a path that would have lived.

**What did not work, or was left out.**

- Closing every path when a knock connects, as a first prototype did, cost three handshakes on a link that was only slow to wake.
  Now the knock takes one seat, and the others have until its handshake ends.
- Knocks at first ended on any frame. The search can open a guest first, and the home paths then stayed silent for 7 s more.
- A frame from a relay shows only that its kernel has tried again. The device's own could stay in back-off for 8 s more, while
  knocking had stopped and that path kept the lead. Knocks now resume if every check is still unanswered, and a new path takes
  the lead from one whose check it has overtaken. The figures above are from before those two rules.
- The simulation's test first took 8 returns and allowed one slow one. About one return in 40 is still slow, so that failed 4 of 80
  seeds. It now takes 32 and allows the same share.
- One late answer made a link of 700 kbit/s count as thin, so it did not knock. A round trip under half a second now overrules that.
- A cap on the kernel's back-off (`TCP_RTO_MAX_MS`) was not built. It needs Linux 6.15, and on a link that falls to 2 kbit/s
  a full packet repeated each second is five times what the link carries, which could keep a roster from the device.
- A phone that only receives does not notice a break shorter than a heartbeat, so there the relay's kernel still sets the wait.

## Short wakes

The target is that 60% of wakes of 1, 2, 3 and 5 s carry a text each way, where 2.1.0 had 49%. The length of the breaks in that measurement is not recorded. So we played `wakes` as it is, and with
breaks of 10 s, which a connection can survive. Only those give any success on the 2 s link, as that measurement had. Each figure is one run of 128 wakes, on real packets and a busy machine.

| After a break of | 10 s | about a minute |
| --- | ---: | ---: |
| 2.1.0 | 63 (49%) | 61 (48%) |
| With knocks | 76, 77 | 69 |
| **And a text is sent again, not offered** | **84 (66%)** | **73 (57%)** |

A letter that had been on a dead path was offered on the new one, and sent only when the owners wanted it. Up to 2 KiB of a stream now go at once, as in a first retry.
That took the median on the 700 ms link from 2.9 s to 2.5.

After the long break 60% is missed, and cannot be had by knocking. Three round trips rule out 48 of the wakes, and 8 more need a knock within 80 ms of the return. All the other 72 succeeded.

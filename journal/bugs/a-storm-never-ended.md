# A storm of calls never ended

Covers K32 and N39.

**Who found it.** A fleet run of 500,000 devices. It was shown again in the simulation, with handshakes priced as for 25,000 devices a cell: after 12 minutes 119 of 1,200 links were open.

**Cause.** A relay with a full line drops a caller, which still costs it a quarter of a handshake. Devices called again within 4 s, at three home relays and a guest, so refusals took all the relays' time.

**Fix.** A device that two relays drop in mid-handshake rests, twice as long each time, up to a minute. The sweep's dials go on.

| Devices a cell | All three links, before | After |
| --- | --- | --- |
| 12,500 | 4.5 min | 1.5 min |
| 12,500, without datagrams | 9.3 min | 1.6 min |
| 25,000 | not in 12 min | 3.6 min |
| 50,000 | not in 20 min | not in 12 min |

The simulated handshakes are few and long, so these times are only for comparing. The specification has 2,000 devices a cell.

**Cost.** On a network that resets handshakes, a device notices the end of that up to a minute late.

**Left.** Rests of two minutes ended the storm of 50,000 too, but retries are promised within one. It was not run on real processes, and the storm that fell to 185 messages a second was not looked for.

**50,000 a cell (N39).** At the end of each rest a device called three home relays and a guest at once. By arithmetic those refusals took nine tenths of a relay's time. The four now follow each other
by a handshake's time, so the first that is turned away begins the next rest for all. Each rest lets another go first.

| Devices a cell, one seed | First links and all three, before | After |
| --- | --- | --- |
| 12,500 | 6 and 36 s | the same |
| 25,000 | 187 and 207 s | 112 and 145 s |
| 50,000 | not in 15 and 20 min | 455 and 755 s |

That seed was lucky, and on about half of the others a third of the devices still lacked a link after 15 minutes. They had one, so the other relays put them off every 15 to 30 s, and those refusals
took the time. A device that is still put off for long after two minutes now stays away for its whole patience. Doing so from the second or the fourth refusal made a cell of 12,500 miss its minute.

**Test.** `TestAStormOfCallsEndsByItself`.

# Home relays only offer a long roster, and the device asks one at a time

**Problem.** [K43](bugs/two-relays-each-sent-a-long-roster.md): every relay that is ahead sent its roster at once. On a steady 9.6 kbit/s the copies of 17 kB dropped each other's packets, and phones missed the minute.

| Option | Why not |
| --- | --- |
| Guess which starts need a long roster, and shake hands with one relay then. | That was 5.0.0. The guess misses restarted relays, a change of network, and a device that is running. It stays for relays of 5.0.0. |
| Close the second link once a roster is coming. | Tried before. Its first flight has filled the buffer by then. |
| Tell the second relay no version until the first has answered. | It needs no new field, but does nothing for open links, and that relay would report the device at version 0. |

**Chosen.** A device's `Version` says that it is patient. A home relay then sends an update of up to 1,400 bytes as before, and of a longer one only its size. The device asks one relay, its *source*.
Its only link is asked in advance, so a start loses no round trip. A burn's difference is short, and costs nothing new.

The source earns time by its bytes: two segments' times to begin with, and then the pace that brings the least size that anybody has offered in 30 s, or in four times the link's time if that is less.
If it falls behind, passes that size, or sends a roster that does not serve, the next relay is asked. Each has one turn for each rank that the device holds, and all turns end within 45 s.

Three other copies had to wait too: the first poll of a mirror, the search's pieces by datagram, and the pieces of every claim but the first. In the simulation those filled a link of 10 kbit/s for a minute, since its rate had been measured five times too high.

**On real packets,** with six phones at 9.6 kbit/s and 700 ms:

| Build | Seconds | kB to a phone |
| --- | --- | --- |
| 5.0.0, as reported, with 12 or 20 phones | mostly 36 to 54, and some over 60 | 48 to 108 |
| A source that stalls is left at 20 s, and then all others are asked | 26 to over 75 | 31 to 89 |
| **A source keeps the time that it has earned, and the others follow one by one** | 26 to 35 | 24 to 26 |

**A wrong guess.** The middle row passed in the simulation. On real packets the end of the transfer is lost in the link's short buffer, and TCP waits 8 to 10 s to send it again. That looked like a liar's stall, and the rescue drowned the last two packets.
That timeout is also why 4.0.0's 19 s is not reached. It had no second link, and we did not find out why its last flight got through.

**In the simulation,** with 13 kB at 10 kbit/s, in seconds. Before is 4 seeds, and now is 12.

| Home relays | Running, before | now | Starting, before | now | After a change of network, before | now |
| --- | --- | --- | --- | --- | --- | --- |
| Honest | 11, in 3 copies | 12 | 14, in 5 copies | 14 | 36 to 37 | 14 to 16 |
| Two send nothing | 11 | 12 to 27 | 14 to 21 | 14 to 43 | 17, then a miss | 15 to 42 |
| Two claim ever newer rosters | 11 | 12 to 30 | 14 to 22 | 14 to 43 | 21, then a miss | 15 to 41 |
| Two send junk of the right size | 11 to 47 | 12 to 39 | 14 to 42 | 14 to 38 | a miss | 15 to 51, and 1 miss in 36 |

**What it costs.** A long roster takes a running device one more round trip. A lying source delays it, by up to 4 s on LTE. One that trickles at just the right pace on a thin link has 30 s, and two have 45 s.
So beside two such liars a roster that needs over 15 s of the link is late. That was reasoned, and not run.

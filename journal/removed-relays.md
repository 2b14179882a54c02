# Removed relays get the room that a roster leaves

**Problem.** A roster listed 300 removed relays. Replacing every relay of 100 cells filled that, and the next burn dropped one that might
still hold mail. The limit was what fitted beside 400 cells with the longest names and addresses, which no network has.

| Option | |
| --- | --- |
| A larger frame | Every link would have to take megabytes, for a case that does not occur. |
| Sign only a hash of the list, and give devices none of it | The only one that costs a device nothing. But a relay that gets its roster from a device or a neighbour needs the list too, and would need a second way to fetch it. Not built. |
| Count the bytes that the lines really take, up to 3,600 relays | Chosen. That is twelve times all of 300 relays. 300 always fit. |

| 100 cells, with so many removed | 300 | 1,200 | 3,000 |
| --- | ---: | ---: | ---: |
| The whole roster, compressed | 27 kB | 66 kB | 143 kB |
| Replacing all 300 again, as a difference | 26 kB | 27 kB | 27 kB |
| One burn, as a difference | | | 246 B |

So a device that keeps up pays nothing more. One that needs the whole roster pays 43 bytes for each removed relay, which at
2 kbit/s is 52 s for each 300. `TestEveryRelayOf100Cells` in the signer prints these.

A status listed every hand-over, and a frame's list ends at 512. Sending 3,600 on each link of the mesh would be 10 GB for each roster. So a relay
reports on the 300 removals nearest to its own cell. With removals spread evenly, each has at least eight cells as witnesses.

# What a stranger can cost

Thirty false rosters a second, 0.6 Mbit/s in all, held a relay's answers up for 8 to 17 s. Each 1.2 kB frame
unpacked to 660 kB, which was then checked against 32 signature lines, on the loop. A link's share of the loop did
not help, because each frame came on a new link.

| Step | Why it was not enough alone |
| --- | --- |
| One check for each key | Unpacking and parsing 660 kB remained. |
| Off the loop, one at a time, resting four times as long after a useless one | A flood would keep the line full, and a neighbour's true roster waits in it. |
| A stream may expand to 4 KiB more than 16 times its size | Now the work follows the bytes. A true roster that would shrink more is packed with Huffman codes alone. |

Keys in the roster skip the line. Making them wait would only have slowed a burn.

## Memory

The 16 MiB for strangers is now 8 in links' buffers, 4 in waiting rosters and 4 in a relay's chores. The last had a
bound for each link only, which came to 2 GiB.

The bound test found one more. A link that was closed for hoarding left every account, but kept its unfinished
megabyte for as long as a pause timer or a waiting roster named it: 26 MiB with 40 strangers. The test was also
wrong at first. It read the heap during the flood, when garbage counts as live.

A roster that finds no room is asked for again. Asking at once failed: the line was still full, and an honest peer
sends the whole roster only once.

## Open files

A relay cannot know who is calling before the handshake, so it cannot refuse devices at the door. It lets everyone
shake hands in the last eighth of its files, and closes those who turn out to be devices. Newcomers take the place of an
unfinished handshake or an idle stranger, whichever there are more of. Taking only handshakes would have let idle
strangers fill the reserve, and each newcomer then displace the operator.

## The benchmark

The first run of `BenchmarkStrangers` showed waits of 260 to 990 ms for five forms in a row, among them frames that a relay
ignores, while the machine was overloaded. Those five gave 9 to 43 ms when run again, and two further whole runs had no p99 above 46 ms.

It was run again with 100 forms, on a quiet 4-core machine, twice: every frame that had been added, the largest chunks and claim
lists, datagrams, and six ways to misuse a WebSocket. With no flood the p99 was 6 and 12 ms. The worst were 26 ms for a frame that
relays ignore, just as another benchmark started, and 19 ms for handshakes inside WebSockets, whose longest wait was 84 ms.
Datagrams stayed under 8 ms, and claims and chunks under 14.

## Every bound of a relay in 5.0.0

| Limit | Value | Past the limit |
| --- | --- | --- |
| TLS handshakes | A quarter of the time of each core, on up to 8 cores. That is 100 to 800 a second for each core, or as little as an eighth of that while open connections lag. Addresses take turns, as do callers that were served before. Visitors get those that admitted callers leave, or a tenth. | A caller that would wait over 4 s is closed. If the wait is over 0.1 s, a device's second and third connections are told when to come back. |
| Datagrams | 8 MiB of answers a second, and 10,000 answers for each core while open connections lag | The busiest addresses go unanswered. |
| Open connections | The open-file limit, less a quarter of it or 2,048 | An unfinished handshake or a stranger is closed to make room. |
| Devices | Those connections, less an eighth or 1,024, which are kept for relays and operators | The device is turned away, with a warning in the log. |
| Connections that have shown no card | 2,048 | The oldest from the busiest addresses is closed. |
| Visitors that have shown a card | 4,096 | The same. |
| Unfinished handshakes | 8,192 | The same, visitors first. |
| Share of the relay's time | 1% for a stranger, 50% for a device, 80% for a relay | The connection is read more slowly. |
| Messages delivered from backlogs of over 32 KiB | 5,000 a second in all | Devices take turns. |
| Messages that devices have postponed | 16,384 for a device, or 64 once all devices together have 524,288 | Further ones still make way for other mail, but are no longer tracked one by one. |
| Names that devices wait to see enrolled | 65,536 for a device, and 2 million in all | A device's oldest are forgotten. Past the total, the connection with the most is closed. |
| Unsent bytes on a connection | 2 MiB for a stranger, 8 MiB for a device, 32 MiB for a relay | The connection is closed. |
| Rosters from callers that the roster does not list | One is checked at a time, and useless ones get a fifth of a core | They wait. The largest is asked for again later. |
| Requests that wait for slow work | 1 MiB for a stranger, and 4 MiB for all strangers; 32 MiB for a relay or an operator, and 64 MiB for all of those | The connection that holds the most is closed, but never a relay's with under 4 MiB. |
| Frames in memory, besides up to 50 KiB of TLS for each connection | 16 MiB for all strangers, 96 MiB for all devices, 128 MiB for all relays | The connection that holds the most is closed. |
| TLS bytes that carry no data | 8 KiB in the handshake, and 17 KiB in a row after it | The connection is closed. |
| WebSocket frames that carry next to nothing, such as pings | 8, and then two a second | The connection is closed. |
| Reads of attachments | One at a time for each connection, and four in all | Connections take turns. |
| Open downloads of attachments | 131,072 in all | The connection with the most is closed. |
| Attachments that wait for the disk | 32 MiB, or 48 MiB with those that other relays send | Devices are told to wait, and transfers between relays pause. |
| Uploads of attachments under way | 1,024 for a device, or 16 once all devices together have 65,536 | The oldest ends, and the device is told to wait. |
| Tunnels, by which callers reach another relay through this one | 4,096, and 16 for one device or relay | The tunnel is refused. One that is idle for 5 minutes is closed. |

# A site is lost, and returns

**The problem.** The rehearsal at 8219d75e had 200,000 devices on 60 relays of two cores. Every promise held. But after a third of the relays had been cut off
for 20 s, texts had a median wait of 31 s, and each device machine took 10 GB more. 2,306 devices never had three links, and a burn took 138 s to be safe.

## What was the lab's

| Cause | How we knew | Now |
| --- | --- | --- |
| **The cut did not cut.** Steps name a relay by its host name. The device's own dialler looks that up, and gave the shaped link an IP address. So only datagrams sent by name were lost, and the dials that followed became handshakes. | No device lost a link during the cut, and 9,000 guests a second connected. On one machine, two thirds lost one and no guest connected. | The link sees the name again. `reach`, and the check for writes to a burned relay, had the same fault on many machines. |
| **The texts were handed over late.** One goroutine plays a process's sends and steps, and it applied 20 heals to 1,600 devices in a saturated process. | Sends that were due in the 5 s after the heal left 31.3 s late, at the median. | A site's cuts are one change, which wakes only the connections that it concerns. |
| Each lost datagram kept a goroutine and a pipe for 65 s. Each other one had a socket, and beyond 1,024 was lost. | 80 of them fit the 0.8 MB that a device grew by. | A lost one keeps nothing, and a process shares its sockets. 32 connections to one relay may await its SYN-ACK, and more wait for those. |
| Each device derived its key for every relay as it started. | 300 keys take about 20 ms, or 40 s for the 2,000 devices on a core. | They are derived before a rush. |

500 processes can still have 16,000 SYNs at one relay, four times its kernel's backlog. So that limit hides only SYNs that the kernel would drop.

## What was the product's

**One relay never recovered from the start.** Of 3,362 devices without three links at 34 s, 3,361 were of one cell. One of its machines lost a fifth of its time to its host, and had
no idle time from the start until the devices stopped, mostly in the kernel. It alone did not settle the burn; the replacement did in 2.7 s. So the missing links and the slow verdict were one fault.

We infer the loop from the code, and did not reproduce it. A relay that is missing from the roll gets a datagram from every device. It answered one in each turn of its busy loop, and each
device that got no answer dialled it. It is back on the roll only when its peers have links to it, and they stood in that same line, with the operator.

| Change | By itself |
| --- | --- |
| One turn answers all the datagrams that have come. | With a turn every 5 ms, over 40,000 a second in place of 200. |
| A caller from where a relay or an operator has been passes the line, once a second. | It gets in though the line is full. A ticket could not do that: it is spent by the first try, and lost at a restart. |
| Later visits to a silent relay let the keep-alive's roll answer first. | In the test, a site of 19 that is back got 19 datagrams and 4 dials from a device, and now gets none. |
| A roll without any answer takes another path after 3 s, not 5. | Among 300 relays, a dead home relay caused 40 datagrams to live ones, and now none. |
| A failed keep-alive is never repeated through the same path. | Two failures send a device to other cells. We did not count how often the ranks caused that. |
| A large roster's visits leave in volleys, and are planned without sorting equal times. | A device that loses 99 of 300 relays planned for 30 ms, and now for about 10. |
| A device keeps a key for every relay. | It kept 256, and so derived some of 300 anew at every roll. |
| A relay calls the roll once for its cell's devices as they are enrolled. | A million keys take each relay 50 to 80 s. In a first start all relays would be missing for that long. Not measured at that size. |
| A relay keeps bare keys for the roll. | 79 MB for a million in place of 127, measured on a tenth. |
| Beyond 320 MB, the heap grows by one second's allocation, not by four. | A device takes about 12 kB of live heap, so much of the peaks of 405 to 570 MB was garbage. We expect 450 to 500 at a million, and have not measured it. |

## What is left

P3 has every device try every relay that is missing. With a million, each such relay gets 38,000 datagrams a second, four times that at first if it answers none, and then 18,000 dials.
That holds for a replacement too, until it has its keys. A real network card bears it. Machines whose packets cross a tunnel in user space were full at 30,000 to 40,000 a second,
and there a missing relay may stay so. Its cell's mail does not need it. [The signed roll](roll.md#a-signed-roll-and-why-it-lost) would spare the replacement, but not a site.

**We could not show a calm return on one machine.** The model had 3,200 devices in two processes on 60 relays, at a load average of 250. Before and after the lab's and the devices' changes,
in one run each, the devices took 86 and 61 CPU seconds and 0.79 and 0.54 MiB each. The median wait after the heal was 48 and 21 s. Sends still left late, and a dump of a third run showed thousands of goroutines
waiting for a core or for a lock, which is now gone. With 1,600 devices on 12 relays nothing was late. 300 relays did not become ready at all.

A lost site of 20 cost a device about 5 ms there, so one of 100 will cost about 25 ms, within 30 s. The lab therefore needs a core for each 700 devices to lose a site of a million, and for each 2,000 otherwise.

## Wrong guesses

- That the kernel's search for a free port ate the device machines. Two thirds of their time was the program's own.
- That the waits after the heal were the network's. They were over before the devices had the texts.
- That a device's back-off, or a ban, kept it from its third link. We looked at which cell they were of only after reading all that code.

# Admitted work comes before visits

**Problem.** On [the model](collapse-model.md), a late roll set off visits to every relay, and those kept the roll late. Promise 3 needs the visits. Making them fewer or later, and calling the roll by datagram,
had been tried, and both still collapsed. Only giving visits the capacity that mail and the roll leave had ended a collapse.

## The roster's line

| Option | Verdict |
| --- | --- |
| A second address for each relay | It would be in every inventory, `.relay` file and spare, and add 300 lines to a large roster. |
| One port for the network | Relays that share an IP address, as in every test, could not have it. |
| One distance from each relay's port | Chosen. A burn needs nothing new, and 443 gives 8443, which many networks pass. |

A relay follows the line by itself, so first boot and the package need no setting. A new network gets it from the signer. A running one gets it from a plan, since a renewal should open no port unseen.

## How a device chooses

| Option | Verdict |
| --- | --- |
| The inner door first, then the outer | Each dial on a network with only port 443 would wait. |
| Both at once, and the first to connect | A satellite link's proxy accepts on any port, and then says nothing, so the first link would wait. Every dial would cost three more packets. |
| Both handshakes at once | 1,150 more bytes are 5 s at 2 kbit/s, and the relay's dearest work twice. |
| The outer door first for a dial that someone waits for, and the inner first for the rest | Chosen. |

So a device usually has one link on each port, and a network that starts to block the inner one leaves it a link. A door that accepts and stays silent delays one spare link, by 0.3 s and ten round trips, once
in ten minutes. One that drops delays it by 10 ms. When the outer door has failed, the dial does not wait for an inner one that has yet to connect.

## In the relay

Handshakes have two queues and one pace. Visitors book no turn ahead, so they find none while admitted callers wait, and they have a tenth of their own. Open links have a third line in the poller, with a tenth of a
full round. Datagrams are always read, since the kernel would drop them at random, and the fuller their queue is, the fewer each address may add. Before, one address could use up the 8 MiB of answers.

Tickets already let a caller that had been served count as an address of its own. They now also carry admission over to the next connection, which is all that a device on port 443 has. Visitors' tickets have a book of their
own, or a million would push the cell's 10,000 out.

The inner door does not close on another cell's device, as first planned. The handshake is paid for by then, and a device whose roster is ahead of the relay's would be shut out of its own cell. It becomes a visitor.

## The filter

A fixed tenth for visits would also hold them back from an idle relay, which may be the only honest one. nftables has no priorities, and a shared bucket is won by whoever sends most. So an admitted packet always passes, and if it finds the
bucket empty it shuts visits out of that for 40 ms, while the bucket refills. Admitted packets are capped at nine tenths, or a flood of the inner door would fill the bottleneck. The rules keep no state for connections.

## Runs

Each is one run of the model, on a machine whose load average was 50 to 110. "One question" is the keep-alive that is only the roll, with the third dial held back.

| | Before | Doors, no filter | Doors and the filter | And one question (647345a8) | Target |
| --- | --- | --- | --- | --- | --- |
| A start at 22,000 | collapses | collapses, with one question too | calm; all linked in 40 s | calm; in 33 s | calm, with no miss |
| Calm after a squeeze at 30,000 | never | never | 40 s | 34 s | 40 s |
| The same, with 80% on TCP 443 alone | not run | not run | 57 s | not run | |
| 99% linked after a blackout | over 70 s | not run | 29 s | 21 s | 25 s |

Part of the blackout's gain is [the lab's own mended limit](collapse-model.md), which was not measured apart. The rules on the relay's own machine left the squeeze collapsed, so the package does not load them.
The relay's own priorities were not measured apart from the filter either: without it, packets run out first.

**Where the time goes.** In the 10 s after a blackout, the relays used 1.97 of their 2.16 cores, and their busiest machine was sent 90% of its packets. A calm start takes 20 s
with 1.4 cores. So what stands in the way is the relays' CPU, of which these small ones spend a quarter on waking. After a squeeze it is packets, for 40 s. The site's return still brings a sweep, and takes the p99 on LTE to 1.4 s.

**Floods.** With 40,000 devices no device missed promise 3, with either door flooded, with the filter or without. Up to 3% of the devices said that they were cut off, since every other relay withheld the roll, so the model did not call the runs with the inner door calm.
The outer door's runs with 200,000 came before one question. With the inner door flooded, 14 of the 720 devices that stand for 200,000 missed the minute. Their sweep of the machine's three relays needs about 30,000 datagrams a second, and the filter has about 20,000 left for it.
A flood from thousands of addresses would also defeat the sharing by address, and was not run.

| What failed | Mended by |
| --- | --- |
| With only its tenth, 3 of 144 devices, and 227 of 720, missed the minute in a flood of the inner door. | Admitted packets that come at half as much again as the capacity are a flood, and are held to six tenths. |
| Calls were held to a twentieth whenever any visit was refused, so 8% of a start on port 443 had no link after 30 s. | They are held back only while datagrams are refused, and may use what those leave. |
| `publish --via` knew no key, and so never tried the inner door. The burn did not reach a flooded relay. | It does for an address that the roster lists. |

## Memory

`BenchmarkRelayOfAMillion` holds one relay of 100 cells. It carries no mail, and had only 20,000 open files, so it does not repeat the 928 MiB of the failed run.

| MB | With doors | With bounds on visitors, and the roll's keys stored |
| --- | ---: | ---: |
| A million keys for the roll | 241 | 286 |
| And 10,000 devices | 301 | 342 |
| And 9,000 guests | 454 | 461 |
| Or 9,000 handshakes whose packets were lost | 512 | 519 |

The target is 500. A device's link takes about 9 kB, a guest with its share of the line 20 kB, and a stalled handshake 25 kB. Guests were bounded only by the package's 262,144 open files, and are now at most 4,096. The two halls share 8,192 handshakes.
The roll's keys take 70 MB in Go's maps, where a flat table would need about 45. That is the next thing to try.

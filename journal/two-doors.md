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

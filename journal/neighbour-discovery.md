# Finding neighbours

**Problem.** A roster should reach a cut-off device from any colleague on the same Wi-Fi, without
anyone typing an address.

We read `github.com/hashicorp/mdns` v1.0.7 first. Its server and its client each use one interface,
the server joins the group only once, when it starts, and a query waits out its timeout after its
context is cancelled. A laptop that moves between networks all day would need it restarted at each
move, and it would put a full DNS library into every device.

We wrote the small part of RFC 6762 that is needed, on `golang.org/x/net/dns/dnsmessage`: a
one-shot query on every interface each 15 s, answered by unicast. The neighbour's address is the
source of its answer, so there is no list of addresses to go stale, and an answer cannot name a
third host. Sources outside the machine's own subnets are ignored. The set holds eight neighbours
and gives up one place a round when full, so that a crowd does not settle into closed groups.

It is off by default. Any answer tells the local network that a Driftwood device is there, and for
some users that is the greater danger.

The tests ask by unicast on loopback. Real multicast was tried by hand between two network
namespaces: the later device found the earlier at once, and the earlier found it at its next round.

**Not done.** IPv6, and announcements or address records for general service browsers. A phone that
uses its system's discovery may therefore not see a laptop. We have not tried either direction.

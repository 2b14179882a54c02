# A network with only IPv6 reached no relay, and a move to one went unnoticed (R4, R5)

Covers next-ipv6-only-network-never-connects and next-move-to-ipv6-goes-unnoticed.

**Cause.** An address was dialled only as it was written, and such a network's name server translates only names. And a move was noticed only by the routes to addresses that had been dialled, which were all gone.

**Fix.** When the machine has no route to an IPv4 address, the dialer learns the translator's prefix from `ipv4only.arpa` (RFC 7050) and tries the address under it. That holds for links,
datagrams, mirrors and proxies. A machine with a route never makes that look-up. When no known route is left, a new address of the machine counts as a move, and so does one of the other IP version.

**Left.** A network that gives its prefix only in router advertisements, and has no DNS64, still needs the system's own translator.

**Tests.** `nat64_test.go` and `network_linux_test.go` in `egress`.

# A network with only IPv6 reached no relay, and a move to one went unnoticed (R4, R5)

Covers next-ipv6-only-network-never-connects and next-move-to-ipv6-goes-unnoticed.

**Cause.** An address was dialled only as it was written, and such a network's name server translates only names. And a move was noticed only by the routes to addresses that had been dialled, which were all gone.

**Fix.** When the machine has no route to an IPv4 address, the dialer learns the translator's prefix from `ipv4only.arpa` (RFC 7050) and tries the address under it. That holds for links,
datagrams, mirrors and proxies. A machine with a route never makes that look-up. When no known route is left, a new address of the machine counts as a move, and so does one of the other IP version.

**Without DNS64 (K76).** If the name server knows of no translator, the dialer tries the prefix that a router last advertised (RFC 8781), which it keeps on disk, and then `64:ff9b::/96`.
Only Linux passes advertisements on. Asking for one takes a privilege, so a program without it that starts on a new network with an unusual prefix waits for the router's next.

**Tests.** `nat64_test.go`, `adverts_linux_test.go` and `network_linux_test.go` in `egress`.

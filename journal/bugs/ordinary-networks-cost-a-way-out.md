# Four assumptions about ordinary networks were wrong

Covers `v4-report-managed-laptop-never-hears-of-the-translator`, `v4-report-rotating-names-cost-a-handshake-each-look`, and two faults that were only read.

**A managed laptop never heard the router's NAT64 prefix.** The kernel passes on only the advertisements that it accepts, and NetworkManager and systemd-networkd set `accept_ra=0`.
A device that may open a raw socket now listens for itself. One that may not has no way to see those packets. A flag for the prefix was not added, since a line for `ipv4only.arpa` in the hosts file already sets it.

**A name that took turns between addresses cost a handshake at each look,** 21 MB a day against 4. Only the last good address was remembered. The last eight now are, each until the name has not led there
for ten minutes. Remembering them for good would hide a replacement that is later given one of them.

**An interim answer (1xx) counted as a refusal,** in the clients for `CONNECT`, gates and WebSockets. They now share one reader, which passes over those within the same limit of 16 KiB.

**Behind a front, every caller shared the relays' side door,** since it went by the TCP peer. It now goes by the address that a listed front names. It still ignores tickets, which a caller can carry to another address.

**Tests.** `TestATranslatorIsFoundThoughTheKernelIgnoresAdvertisements`, `TestANameThatTakesTurnsBetweenAddressesCostsOneHandshakeForEach`, `TestInterimAnswersAreNoRefusal`, `TestBehindAFrontTheSideDoorIsOnlyForTheRelaysOwnAddress`.

# No translator was tried behind a dead IPv4 route

**Who found it.** A reading of the ways out of a camp, as a lead. Only its test has shown it.

**How it showed.** A router handed out IPv4, though its uplink had only IPv6 and NAT64. Relays that are listed by IPv4 address were out of reach.

**Cause.** A translator was used only if the machine had no IPv4 route.

**Fix.** A machine that has IPv6 also tries a translator once the IPv4 dial has failed or had its head start. It takes only one that the name server or a router names.

**Cost.** One look-up in ten minutes on such a machine, if dials are slow. Datagrams still take the dead route, so it is a link without UDP.

**Test.** `TestATranslatorIsTriedBehindARouteThatLeadsNowhere`.

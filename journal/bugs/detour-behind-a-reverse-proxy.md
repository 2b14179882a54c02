# Relays behind a reverse proxy had no detour

Covers `jam-no-detour-behind-reverse-proxy`.

**Who found it.** An independent test with one bad part at a time.

**Cause.** A relay's tunnel to another named no address, so its handshake had no server name, and a proxy that routes by name turned it away.

**Fix.** The route has the peer's addresses, as a device's does.

**Test.** The simulation now refuses any tunnel without an address, so each test of a cut between cells shows it.

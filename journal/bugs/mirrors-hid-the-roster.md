# A stored address, a date or a cache hid a mirror's roster

Covers `roster-moved-recovery-address-never-looked-up`, `roster-one-false-dns-answer-pins-the-mirror`, `roster-hidden-by-cache-over-https`,
`roster-older-file-date-hides-the-roster`, `roster-future-date-hides-the-mirror`, `roster-hung-mirror-holds-up-the-next-poll`,
`roster-mirror-check-unlike-a-device`, `jam-mirror-redirect-loop-floods`, `roster-hung-proxy-holds-every-dial` and K24.

**Who found it.** Independent tests of the 60 seconds, of time, and of the operator's tools.

**How it showed.** Devices stayed on the old roster for good while any other program got the new one from the same URL. `status --check` passed a mirror
that refused devices. A redirect in a circle drew 8,000 requests in 10 s.

**Cause.** To save bytes a device kept the mirror's address, its connection and its validators, and left out two headers. Each was state that
one false or stale answer could spoil. The tools had two other clients. Hung handshakes had up to 130 s with no second try.

**Fix.** One client, `platform/mirror`, for devices, relays, `doctor` and `driftwood-ops`.
- The name is looked up for every poll. A connection is kept only while the name leads to it, and the last good address is only a fallback.
- No date or tag of the server's is kept. A static server is asked for its file's last 128 bytes, which hold the roster's signature.
- Every request has `Cache-Control: no-cache` and a User-Agent, and is repeated once at most.
- Thirty seconds of silence end a request. Any dial that hangs, at a peer or a proxy, gets a second try beside it every 30 s.

**Cost.** A look-up for each poll, about 300 bytes, and up to 12 s if the name server is silent. A static server's poll is about twice as large, and
one that serves no ranges sends the whole file each time. Behind a proxy each poll of a named mirror has its own handshake.

**The first fix had two holes**, which an independent attack on it found. A server that refused a range was asked for one for ever
(`roster-mirror-that-refuses-a-range-is-lost`); any such answer now leads to a request for the whole. And the last good address raced the name's, and won
when it was nearer or the look-up took 5 s (`roster-old-mirror-wins-the-race`); it is now tried only after them.

**Dropped.** A new connection and the whole file each time: 35 s of a 2 kbit/s link for each address, every minute. Comparing dates for equality: a file can change and keep its date.

**Tests.** `web_test.go` in `egress`; `mirror_test.go` and `http_test.go` in `live`.

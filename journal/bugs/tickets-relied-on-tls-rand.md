# Tickets and notes relied on `tls.Config.Rand` (D6)

**Cause.** They were fed to `crypto/tls` as its randomness, to come out as the hello's random and session id. That relied on the order of its reads, and on a field that Go is deprecating.
An app picks its own Go, and with one that ignores the field a device would lose its place in a relay's queue without a word.

**Fix.** Both use documented fields. The caller's note and ticket are the name of a session that its hello offers to resume, and the relay declines. The time in line is the certificate's
OCSP response, which is encrypted. A refusal never used that field, and is as before.

**Options.**

| Carrier | Why not |
| --- | --- |
| An ALPN name, or the host name | It is in clear and marks the link as ours. |
| A record after the hello | A proxy or a web server would end the connection. |
| Real session tickets | A device has none for the relay that it turns to after a burn, which is when it must say that it can wait. |
| A frame after the handshake | The relay has paid by then. |

**Cost.** A hello with a note or a ticket is 89 bytes longer, and looks like that of a Go web client which comes back. Its caller makes one handshake in memory, about half a millisecond,
because `crypto/tls` has no other way to make a session. The relay waits for the whole hello before it gives a place in line.

**Tests.** `offer_test.go` and `note_test.go` in `live`. The first gives TLS a source of randomness that yields only zeros.

# Certificates for relays

A browser opens a `wss://` connection only to a server whose certificate it trusts. A relay has only a key that the
roster pins, so no phone could reach one. A burn must gain no step, and a spare must stay secret.

## Where the authority is named

| Option | Outcome |
| --- | --- |
| A flag of each relay, as in the first sketch (`--acme`, `--web-host`) | Lost. Every server must be touched, spares included, and the host is said twice. The sketch also ordered at its start, which puts a spare in the public logs. |
| A line in the roster | Chosen. One signature turns it on everywhere. The relay takes its hosts from its own entry, so a spare, which has no entry, has nothing that it could order. |

4.0.0 passes over unknown lines. Its `driftwood-root show` took a roster with both new lines. Its signer drops them, and
the next `publish` shows that as a change.

## The library

| Option | Outcome |
| --- | --- |
| `x/crypto/acme/autocert` | It orders when a hello arrives, which lets any caller make a spare known, and it has no IP addresses. |
| `x/crypto/acme` | Already linked. The sketch needed 70 lines for the order, with a workaround for an authority that does not repeat an order's URL. |
| CertMagic | It brings its own storage, locks, logging and DNS code, of which a relay needs none. Not tried. |
| acmez, the client under CertMagic and Caddy | Chosen. An order is one call, and it adds one linked module. |

## Details that were decided

- **One certificate for each host.** One order for all of a relay's addresses fails whole if one is private or blocked.
- **Port 443.** The authority checks nowhere else, and relays default to 7443. A relay on another port opens 443 during the
  check only. HTTP-01 would need port 80 of every relay instead.
- **Links keep their own certificate.** A hello is a link's if both its curves and its ALPN list are. Signature algorithms do not
  tell, since WebKitGTK offers Ed25519, and pebble offers a link's curves. A link that is mistaken still connects, by a WebSocket.
- **Two pauses.** Let's Encrypt allows five failed checks of a host in an hour. Doubling from a second spends them in half a minute, so a
  refusal waits 1, 3, 9, 27 and then 60 minutes. An authority that is down is tried after a second, and then up to every five minutes.
- **Renewal at half the life,** which leaves 80 hours for a certificate of 160. The authority's own advice (ARI) is not asked, so a
  certificate that it revokes early stays until then.
- **The desk looks for itself.** A field in the relay's status would be wrong behind a proxy that ends HTTPS, and could not say
  whether the chain is trusted. It would have carried the reason for a failure, which is now only in the relay's log.

Only pebble has been run. No real authority has, nor has the `shortlived` profile, which Debian's pebble lacks.

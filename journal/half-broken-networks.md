# Dialling on networks that are half broken

Each of these left a phone offline beside working relays. They are mended in one package, `egress`, which
now makes every outgoing connection, so a new caller cannot forget the proxy.

## Proxies

The standard library ignores a proxy setting that it cannot parse, and connects directly. For someone who
set Tor that is the worst outcome, so a bad setting stops every connection and is named. `doctor` asks the
daemon for its proxy, since it is often run from a shell that has none.

## Packets that are too large

| Option | |
| --- | --- |
| The kernel's probing, `tcp_mtu_probing` | A setting of the whole machine, off by default, and it mends only what that end sends. |
| Write small records | TCP joins them again when it retransmits, or has a backlog. |
| Always 536-byte segments | Headers are 9.0% of a full packet, against 3.5%. |
| Full size, and smaller after a stall | Every tunnel and hotel costs a stall first. |
| 1,024, and 536 after a stall (chosen) | Headers are 4.9%. The SYN announces the size, so it holds both ways. |

A stall counts only on a link under two minutes old. Counting every one would have narrowed each phone
that had once been out of coverage. A handshake that is 12 s late gets a second try with the smaller size beside
it: on a path of 600 bytes the handshake itself is lost, and waiting for it to fail took 70 s. Relays start at the system's size. Paths below 576 bytes are not handled.

## Name servers

The last address that proved the peer's key is tried first, and the name is looked up only if that fails or is slow.
That also saves a round trip on each dial. It is kept in a file, or a restart would undo it. Each address is taken
through to the handshake, but one at a time while that is not late: racing them all would have shared 2 kbit/s among them.

## Deadlines

The 30 s for a whole dial became 65 s to connect, with a fresh SYN at 30 s, and 70 s without a byte of handshake.
That alone did not get a phone through at 2 s and 2 kbit/s. Seconds to its first text, two phones for each buffer:

| buffer | 1.5 s | 5 s | 30 s |
| --- | --- | --- | --- |
| these deadlines, and one write for the handshake's end | 17, 17 | 91, 66 | over 150 |
| with the device's handshakes in turn too | 15, 15 | 15, 16 | 16, 15 |

**A wrong turn.** The limit on unacknowledged bytes first went from 60 to 150 s for every device. But the kernel
retransmits ever more rarely, so a neighbour's link would have come back up to a minute later after a break. The
limit now grows with what the link's handshake took.

## A change of network

Netlink says that something changed. The dialer then asks the routing table, for each recent peer, which address a
connection would leave from, and reports a change only if that differs. Comparing the machine's list of addresses
would drop every link when a container starts, and miss a new default route. Other systems look once a second.
Android forbids netlink to apps, which must call `NetworkChanged`. Only Linux has been run.

The first version listed the machine's addresses as it opened. That call waits for a kernel lock, and seemed
to stall commands while another program tore down interfaces. It is now made only if no name was ever found.

## A mirror's connection

Bytes above TCP for one poll that brings nothing, on a kept connection:

| | HTTP/1.1 | HTTP/1.1 in TLS | HTTP/2 in TLS |
| --- | ---: | ---: | ---: |
| Go's file server | 233 | 252 | 71 |
| `driftwood-ops mirror` | 159 | | 70 |

For 40,000 polls in 25 s, three mirrors with a third each used 0.97 of a core with 32 threads each, and 0.78 with two.
One mirror with 16,000 watchers at the same total rate used 0.49, or 0.30 over plain HTTP. The machine was busy, and
allowed no process 40,000 files.

A held request was not built. Its answer comes between keep-alives, so it wakes the radio again, a static server
cannot hold one, and a path that has died in silence is found only by traffic, which is the poll again.

## Details that `docs/devices.md` gave until 5.0.0

A device copes with these by itself:

| the network | the device |
| --- | --- |
| inspects TLS | carries its own TLS inside a WebSocket |
| has only IPv6 | reaches IPv4 addresses through its translator (NAT64), whose prefix comes from the name server, or else from the router (on Linux), or is `64:ff9b::/96`. Where `accept_ra` is 0, as under NetworkManager, hearing the router takes `CAP_NET_RAW`. Without that, give the prefix in `/etc/hosts`, as in `2001:db8:64::192.0.0.170 ipv4only.arpa` |
| has a silent or lying name server | first tries the address at which each server last answered, and looks each connected relay's name up every 30 s, in case a replacement has taken it |
| drops large packets | uses packets of 1,064 bytes at most, falls to 576 if a new link stalls, and to 256 if a handshake then hangs for 45 s |
| changes | connects again at once |

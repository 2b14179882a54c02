# A gate keeps one secret, and passes bytes without frames

**Problem.** The roster is public, so all relays can be blocked at once. A bridge must be a stock web server, no relay may learn its address, and it must not be an open proxy.

| How a gate knows its bridges | Why not |
| --- | --- |
| One path for all | A seized bridge could use up the other nine's room, and nothing could be counted by bridge. |
| A list that the desk sends | The gate's disk would name its bridges, and a lost list would cut them off. |
| A header with the bridge's name | Any bridge could claim another's. |
| **A path that is an id and a MAC of it** | Built. The gate keeps 16 bytes, from which its TLS key follows too. The desk can make a path again after losing its ledger. A lending device gives its members paths in the same way. |

**No WebSocket frames.** nginx and Caddy pass on whatever follows the handshake. Frames would cost 2 to 8 bytes a packet on thin links, and a parser that faces strangers.
The price is that a front which reads frames will not do. Refusals are 403, 424 and 429, because 502 and 503 are what a web server says of a dead gate.

**Cost.** With 6,000 links that had each carried 1,500 bytes, a gate's process held 34 and 35 kB for each, in two runs on a busy machine. Opening one took 1.9 and 1.7 ms of CPU.
The manual allows 60 kB, for the garbage collector's room and the kernel's.

**Which addresses.** Allowing removed relays would help a device with the previous roster, but a burned relay's address may be anybody's. The device learns the roster from the relays
that remain, or from the gate, which serves it at the same path. `publish` does not know the gates, so they also poll the mirrors.

**A wrong guess.** We first let Go's web server write the 101, and then took the connection. In between it reads one byte ahead, so a quick caller lost the first byte of its handshake.
A test on pipes hung now and then. The gate now takes the connection first.

## When a bridge is "probably blocked"

| Compare its links with | What goes wrong |
| --- | --- |
| Yesterday's mean | Every night is a block. |
| This hour yesterday | A block looks usual on its second day. A bridge that is blocked hours after it came into use, which is the likeliest case, has no yesterday. |
| The fewest of this hour, on the best of seven days; on the first day, that day's most | A first night looks like a block, and so does the end of a block on the relays. |
| **The same, but only while the gate's other bridges have half of their usual links** | Built. The users of a blocked bridge move to others, and sleepers do not. The price is that a gate whose bridges are all blocked shows `unknown`. One team that sleeps while the rest work still misleads it for a night. |

The first two were reasoned about, and the third is tested on seven made-up patterns (`TestWhenABridgeLooksBlocked`). None has met real traffic.
The counts are the gate's metrics, and not the monitor's, which has no key for the ledger.
The desk now [compares the bridges of all gates](bugs/bridges-were-judged-gate-by-gate.md), and warns if all fall quiet.

## Shutting a path, and the gate's key

A seized bridge cannot be switched off, so the gate keeps a list of the ids that the desk has shut. `retire` does not shut, since the last phones may need that bridge for their new deal.

The web server does not check the gate's key. Debian's nginx (1.22) and Caddy (2.6) take a trusted certificate only from a file of its own, so what `add` prints would no longer work as it is.

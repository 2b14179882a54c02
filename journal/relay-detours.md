# Relays reach each other through a third cell

**Problem.** When two cells could not reach each other, mail that had moved from one to the other stayed undelivered, and
`status --check` passed. A relay did not even know: its pings had no answer, so only TCP's minute of silence closed a link.

| Option | |
| --- | --- |
| A third cell takes custody and hands on | It would hold mail that it does not own, and "confirmed by two owners" would need a chain of proofs. |
| A third relay forwards single frames | Answers between relays are proved by their link. Each would need a signature. |
| Tunnel the whole link, as devices already do | Chosen. The carrier sees only TLS, and forwards, rounds and proofs all work unchanged. |

A relay sends an `Echo` on a link that has brought nothing for 10 s, and hangs up after 30. A busy link has no
keep-alive at all. From 20 s of silence it also dials through a random relay of a third cell, and picks another every 10 s.
The direct dial goes on beside that, and wins when it succeeds. We first sketched one dial that alternated between the two
ways. That slows the return after every ordinary outage, and needs a separate probe to find out that the cut has healed.

A carrier refuses unless it has a direct link to the target, so a dead relay costs each other relay one handshake in 10 s.

## What went wrong

- A relay keeps one link from each key, so a link that only asks for a tunnel displaced the caller's real one. Waiting
  for a link's first frame mended that, and failed the test that a burned key is good for one link: silent links stayed
  open. They now count after half a second.
- Two tests of receipts cut an owner from the sender's cell, and expected that nothing is saved. A detour brought an honest
  second receipt, and one of them failed. Both now cut the owner from every other cell.

## Details that `docs/protocol.md` gave until 5.0.0

Relays ask each other in the same way, so that a roster passes the backlog of an overload. Every 10 s, each asks up to 16 of the peers whose
links are down or over 2 s behind. A peer that is 12 s behind is passed no devices' requests. Its link is kept for up to 3 minutes, if it shows that it runs.
After 30 s of silence a detour is tried beside that link, through a relay that still hears the peer.

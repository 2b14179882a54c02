# Protected mail never leaves by a stick that travels every 15 days

**Open.** Found by an independent test of the clients and connectors, in 3.0.0.

**How it shows.** Once a protected message has gone 14 days without an ack, a swap packs neither it nor any later mail to that person. With more than
14 days between swaps, no later swap does. Two of five reports arrived in five trips, and the rest stayed queued with no reason.

**Cause.** `readLetter` in `endpoint/outbox/seal.go` finds the key stale while `Carry` packs the pouch. It takes a new key and unseals the stream,
but `gather` has done its sealing by then. The new key is stale at the next swap.

**Script.** `cases/bug-ways-protected-mail-never-leaves-by-a-slow-stick`.

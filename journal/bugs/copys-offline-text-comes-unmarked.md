# A copy's offline text comes unmarked

Open. `cases/bug-mail-copys-offline-text-comes-unmarked` shows it.

**Who found it.** An independent check of a record of clients' requests.

**How it shows.** A standby is restored on a machine that has just started, and an order is written there offline. The first laptop sends a correction 10 s later.
When the standby connects, the order arrives last, with no mark. All clocks are right. If the standby had heard the relays' time before, the order is marked `late`.

**Cause.** Not fully traced. A device that lacks the relays' time seems to date the letter when it leaves (`endpoint/outbox/dates.go`). `isPlacedByOwners` in `endpoint/inbox/place.go`
proves only that nothing earlier waits, and not that nothing later has been shown.

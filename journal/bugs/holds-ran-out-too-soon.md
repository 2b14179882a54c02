# A wait for earlier mail ran out while that mail was coming

Covers K4 and part of M9: `mail-unsaved-body-shuffles-later-phones-mail`, `mail-used-up-hold-never-holds-again` and
`mail-replaced-senders-text-overtakes-slow-body`.

**Who found it.** An independent test of the two ends. A test in the project asserted the last as right.

**How it showed.** A replaced or restored sender's text overtook its saved mail, which then came `late`.

**Cause.** Only the same key's mail stopped the clock, and one clock served all of a key's holds. Holds that ran out ended in any order.
Owners made a later phone wait for a body that was never saved.

**Fix.** Each held letter has a clock. It stands still while any of the name's mail is arriving, waits its turn in a backlog, or waits for room.
When one runs out, the name's earliest hold ends first. Owners leave out the chains that the recipient has found stranded. The simulation's excuse B6 is gone.

**Cost.** A thief's saved mail delays the next phone for as long as it takes to arrive. On a device that is never quiet, a hold can last three minutes.

**Failed attempt.** With wholly separate clocks a liar made each of four holds wait in turn (Harsh 5400565). A letter now counts its age if a hold has just run out.

**What is left.** Earlier mail that does not move for 55 s, or that no owner has yet after a move, still comes `late`. A wait without end would let one liar block a name.

**Tests.** `internal/endpoint/holds_test.go`.

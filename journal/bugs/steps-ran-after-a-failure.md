# Steps inside `cmp.Or` ran after an earlier one had failed (D5)

**Cause.** `cmp.Or(a(), b())` was written to mean "stop at the first error", but Go evaluates every argument. On a device, a store that could not reconnect then used a nil connection,
a squeeze synced a mark that it had failed to write, a restore marked a store that had failed its check, and a saved file took a name whose holder had not closed. A relay's merge deleted a store after a failed sync.

**Fix.** Every use was read. Each step with an effect now has its own `if`. Where all must run, as with `Close`, `errors.Join` says so. `cmp.Or` stays for defaults, orderings, errors that are
already in hand, and checks that change nothing.

**Test.** `TestNoStepIsAnArgumentOfCmpOr` in `e2e` loads the whole module with its types. It fails on a call after the first argument of a `cmp.Or` over errors, unless the function's name says that it only checks.

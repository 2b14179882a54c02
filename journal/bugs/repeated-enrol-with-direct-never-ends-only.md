# A repeated `enrol` with `--direct` never ends `--only`

Open.

**Who found it.** An independent test of the desk.

**The promise.** "`enrol --direct` ends the `--only`" (`bridges.md`).

**How it shows.** A new phone joins with a pass that has `--only`. The operator repeats `enrol` with `--again --direct`, and the phone joins with that pass too. The desk then shows its deal as delivered, without `only`. The phone still uses only its bridges.

**Cause.** `Ledger.Deal` gives no `Direct` to a wish that is `Joining`, even if the last deal was for the same key and had `Only`.

**Script.** `cases/bug-ops-repeated-enrol-with-direct-never-ends-only`.

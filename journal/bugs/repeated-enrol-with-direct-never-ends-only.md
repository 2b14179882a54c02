# A repeated `enrol` with `--direct` never ends `--only`

**Who found it.** An independent test of the desk.

**The promise.** "`enrol --direct` ends the `--only`" (`bridges.md`).

**How it showed.** A new phone joins with a pass that has `--only`. The operator repeats `enrol` with `--again --direct`, and the phone joins with that pass too. The desk then shows its deal as delivered, without `only`. The phone still uses only its bridges.

**Cause.** `Ledger.Deal` gives no `Direct` to a wish that is `Joining`, even if the last deal was for the same key and had `Only`.

**Fix.** A pass's deal has `Direct` if it ends the `Only` of the name's last deal. Only `enrol --direct` asks for that.

**Cost.** One more signature in such a pass. If the ledger lacks the deal that had `Only`, a phone that has joined still needs `bridges deal --direct`.

**Test.** `TestASecondPassCanEndTheOnlyOfTheFirst`.

**Script.** `cases/bug-ops-repeated-enrol-with-direct-never-ends-only`.

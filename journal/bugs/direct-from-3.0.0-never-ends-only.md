# A `--direct` from 3.0.0 never ends `--only`

**Who found it.** An independent test of the upgrade from 3.0.0.

**The promise.** `--only` "stays until you deal to them with `--direct`" (`bridges.md`).

**How it shows.** The desk deals `--direct` under 3.0.0 while the phone is off, and the phone is upgraded before it connects. The desk then shows the deal as delivered, without `only`. The phone goes on using only its bridges, and refuses `bridge direct`. It is cut off once those are shut, and nothing tells the operator.

**Cause.** Only a deal with the new `Direct` mark ends `--only`. `Ledger.Deal` takes the old deal, which lacks that mark, as the same, so step 2 makes no new one. The changelog names only restored phones.

**Fix.** The first deal from a ledger of 3.0.0 makes such a deal again, with the mark, if it is not known to be delivered (`adoptOldDeals`). One that was delivered is left alone, since an old backup would otherwise end a later `--only`.
So a phone that was upgraded before its desk, and took the deal then, still needs a new `--direct`.

**Test.** `TestADirectOfRelease3IsDealtAgainOnlyIfItHasNotArrived`.

**Script.** `cases/bug-ops-direct-from-3.0.0-never-ends-only`.

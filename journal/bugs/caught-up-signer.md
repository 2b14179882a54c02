# A signer that had caught up could never publish

Covers `trust-caught-up-signer-can-never-publish`, `jam-refused-enroller-plan-blocks-every-burn`, and the lead that `Removed.At` and `Cell.Added` were reset.

**Who found it.** Independent tests of the operator's tools.

**How it showed.** A restored signer renewed, and was then caught up. Every roster that it signed dropped a removed relay, and `publish` refused it, also after `--discard`.
In milder cases removals and new cells were dated anew. And after a plan that left out an enroller, `publish` refused every burn, with advice that the signer refused.

**Cause.** A lineage leaves out renewals, so the vain renewal stayed in the log as a forerunner. Being dated after the live roster, it was taken for the last sound one,
and the live roster for the work of a slow clock. That came with the fix for [a wrong clock](signers-wrong-clock.md).

**Fix.** The log can only bring a removed relay back or make a date later, so it cannot lead to a roster that `publish` refuses. A clock counts as having gone back only across
a new clock epoch or root, since the signer allows it nowhere else. `catch-up` abandons a renewal that is dated after the live roster. A refusal over enrollers names `catch-up --discard`.

**A first attempt** left `catch-up` as it was. In one `Office` sequence of 600 a removal was still dated anew, since a new epoch can lie between the two rosters.
A log that an earlier release caught up can still do that once, which only lists the relay longer.

**Cost.** None.

**Tests.** `TestASignerThatHasCaughtUpGoesOnFromTheLiveRoster`, `disown-one.txtar`, and `renewInVain` in the `Office` sequences.

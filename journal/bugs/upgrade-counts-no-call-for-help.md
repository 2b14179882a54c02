# After an upgrade, a roll call counts no call for help though a row shows one

Found by an independent test of roll calls. The fix in `new-phone-ends-a-call-for-help.md` caused it.

Under 3.0.0 a phone answers `help`, then `safe`, and is replaced. Once the caller is upgraded her row is `help`, but the counts say that nobody needs help.

The rule in `counting` (`internal/app/rollcall/rows.go`) has changed, and the counts that 3.0.0 stored are not worked out again.

`cases/bug-client-upgrade-counts-no-call-for-help` shows it.

**Fix.** A table that 3.0.0 stored is judged again when it is opened, at the cost of one reading of its rows.

**Test.** `TestAnUpgradedTableCountsAsItsRowsRead`.

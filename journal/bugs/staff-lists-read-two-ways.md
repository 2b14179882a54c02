# Lists that could be read in two ways revoked or invited the wrong people

Covers `trust-keep-is-ignored-when-spelled-as-in-the-list`, `trust-leavers-revokes-people-on-the-list`, `trust-staff-list-misread-without-a-word`,
`trust-row-with-another-separator-is-another-person` and `trust-team-column-misread-adds-everyone`.

**Who found it.** Independent tests of the operator's tools, some from other programs' bug reports.

**How it showed.** Ditto marks swallowed a row. A second table was read by the first one's header. A pasted row's name ran into its team. A
column headed `Team(s)` put everybody in the team. `--keep "Zoë O'Neil"` kept nobody. Each exited 0.

**Cause.** Whatever CSV could parse was taken to be what was meant, and `--keep` was neither spelled as the list is nor checked.

**Fix.** Such rows and columns are refused, with their line (`staff/doubts.go`). As a last guard, `leavers` stops if a name that it would revoke
is spelled above the header, in a field of several lines, or in the row of somebody whom the network does not know.

**Not chosen.** Stopping if the name is anywhere in the file. Most lists have a column of managers, and managers leave.

**Cost.** A newcomer whose row names a manager who has left stops `leavers`, until that is mended or he is revoked by name.

**Tests.** `internal/operator/staff/doubts_test.go`, `cmd/driftwood-ops/testdata/leavers.txtar`.

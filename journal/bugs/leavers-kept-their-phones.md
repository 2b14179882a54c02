# Leavers kept their phones, and a cut export revoked nearly everybody

Release 4.0.0 has these faults.

**How they show.** An HR export keeps leavers' rows, and marks them `Terminated`. `leavers` said that nobody had left, and `team set` listed them. A leaver whose namesake had joined kept her phone, and read the newcomer's team.
An export that was cut short made `leavers --revoke --yes` revoke 2,700 people. A sheet that was saved in a Western code page made one team, `????`, of two Arabic ones.

**Cause.** A list was read as names alone.

**Fix.** `operator/staff` reads statuses and end dates, in the one place through which every command, the local API and the library read a list. A marked row is no person.
The desk keeps each name's id, from `invite` or from the first `leavers` that shows one, and refuses a list in which it has changed. Where it has none yet, a leaver of the same name in the list is reason enough to stop.
Over 20 revocations need their number. A question mark, a formula's error and a rounded number are no team, display name or id.

**Choices.**

- A status outweighs a contract's end, since contracts are renewed before their dates are. It does not outweigh a termination date: the two contradict each other, unless a later date of hire explains it.
- Dates such as 01/02/2027 are refused only if one reading has passed and the other has not. Guessing the order from other rows would spare few lists, and could be wrong in silence.
- Any question mark is refused, not only a run of them, since `Ayşe` is saved as `Ay?e`.
- The first table of statuses took any words after "active". "Active - Terminated" showed that it must list them.

**What is left.** `team set` runs on a device, which has no ids, so only the desk finds a namesake. Each desk keeps its own ids.

**Tests.** `staff/employment_test.go` and `cmd/driftwood-ops/testdata/leavers-export.txtar`.

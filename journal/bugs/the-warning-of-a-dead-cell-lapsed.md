# The warning of a dead cell lapsed

**Fixed.** The independent check of 5.0.0 found it (K24).

**How it showed.** Her cell was down. While the other cells' relays restarted in turn, her status had no warning for 17 s.

**Cause.** The warning was worked out from the words on links that were open, and a restarted relay needs time to find the outage again.

**Fix.** It is a state of its own, `homelessness` in `standin/outages.go`, which ends when two owners serve her or her home changes. The load's checker has lost its excuse for this.
The first try never ended the warning, since nothing was reviewed once the last word had gone. The new test showed that.

**Test.** `TestTheWarningOfADeadCellLastsUntilOwnersServeHer`. Script: `v5-known-warning-of-a-dead-cell-lapses`.

# A second desk's replacement has no bridges, and nobody is told

Release 3.0.0 has this fault.

**Who found it.** An independent test of the runbooks for bridges.

**How it shows.** A desk that does not deal replaces a phone that had a deal without `--only`. The new phone has no bridges, and `enrol` says nothing of it. At the desk that deals, `bridges` does not name her among those who lack their deal. The next block cuts her off.

**Cause.** `bridgesShowCommand.Run` in `cmd/driftwood-ops/bridgesshow.go` passes over a name whose latest deal is for an ended key, even if the name has a new phone.

**Script.** `cases/bug-ops-second-desks-phone-has-no-bridges-unnoticed`.

**Fix.** `bridges` names everyone whose latest deal is for an ended phone, unless the relays say that she has no other.

The same test noticed that `deal --only` passed over a revoked name and exited with 0, so that her next phone called relays. The relays now get the note for such a name too.
For a name that has never had a phone, the command fails.

**Cost.** One more reading of those names.

**Test.** `cmd/driftwood-ops/testdata/bridges-restored.txtar`.

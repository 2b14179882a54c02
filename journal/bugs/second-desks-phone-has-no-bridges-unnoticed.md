# A second desk's replacement has no bridges, and nobody is told

Open. Release 3.0.0 does the same.

**Who found it.** An independent test of the runbooks for bridges.

**How it shows.** A desk that does not deal replaces a phone that had a deal without `--only`. The new phone has no bridges, and `enrol` says nothing of it. At the desk that deals, `bridges` does not name her among those who lack their deal. The next block cuts her off.

**Cause.** `bridgesShowCommand.Run` in `cmd/driftwood-ops/bridgesshow.go` passes over a name whose latest deal is for an ended key, even if the name has a new phone.

**Script.** `cases/bug-ops-second-desks-phone-has-no-bridges-unnoticed`.

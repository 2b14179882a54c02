# A merge wrote to the disk that it was given (OP14)

**Who found it.** An independent test of the operator's tools.

**How it showed.** A disk that had lost one copy of its roster had it again after `merge`.

**Cause.** Loading a vault mends it.

**Fix.** A roster in any place but the relay's own is read through `trust.ReadFile`, which cannot write. That costs nothing.

**Test.** `TestAMergeMendsNoRosterOnTheDiskThatItReads`.

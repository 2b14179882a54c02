# `restore` advised the command that wipes the restored mail (U5)

**Cause.** Its last line always said to run `driftwood run`. A phone that was revoked with `--wipe` hears that order when it connects, and so does its restored backup.

**Fix.** `restore` first names the commands that read mail without connecting, says that only those are safe after such a revocation, and advises `run` only for a device that is to take over.

**Dropped.** Letting a restored folder ignore the order. A standby is restored ahead of time, and must be wiped like any phone if it is stolen. Nothing offline tells the two apart.

**Test.** `TestRestoreSaysHowToReadTheMailOfAWipedPhone` in `cmd/driftwood`.

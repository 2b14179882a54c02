# A restore needed an empty folder, and marked it for wiping (L7, OP8)

**Who found it.** An audit of the stated limits, and an independent test of the operator's tools.

**How it showed.** A phone that had lost `mail.db` was told to wipe before it restored, and so went back to a roster with a burned relay (L7).
After a restore had failed, the next command shredded the device that was moved back into the folder (OP8).

**Cause.** `restore` wrote straight into the folder, and relied on the mark of an unfinished wipe to clear up after it.

**Fix.** It builds and checks the store in `mail.restoring`, which is all that a failure leaves. It accepts a folder whose small files open under the backup's key,
and keeps the higher roster, the later time, the newer card and the bridges' deal. `mail.db` comes last, so a restore that was cut short can be repeated.
It never replaces a `mail.db`, which may hold mail that the backup lacks.

**Cost.** A restore in place needs room for the backup's files beside those that the lost store has left.

**Tests.** `TestARestoreInPlaceNeverLowersTheRoster` and `TestADeviceThatIsPutBackAfterARestoreFailedIsWhole`, each with a power cut at every step.

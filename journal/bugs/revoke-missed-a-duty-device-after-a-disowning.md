# After a disowning, `revoke` left a dispatcher his duty device

Found by an independent test of the desk's fixes. It was in 5.0.0 too.

**How it showed.** The operator disowned the enroller, revoked a dispatcher at the new desk, and ran `adopt --from`. Both succeeded, and his duty device worked again.

**Cause.** `People` looked for his further devices among the void records, but not for the marks that say which duty device is his.

**Fix.** A void mark counts for as long as its seat has no adopted device.

**Cost.** A thief's mark can have a duty device revoked with the wrong person, if she is revoked before `adopt`. The command names each device that it ends.
A desk of 5.0.0 marked nothing, so this needs the upgrade's `republish`.

**Test.** `TestRevokingBeforeAdoptingEndsHerDutyDevice`, and the script `bug-ops-adopt-gives-a-revoked-dispatcher-his-duty-device-back`.

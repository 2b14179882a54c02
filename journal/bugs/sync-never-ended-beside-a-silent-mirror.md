# `SyncUntil` never ended beside a silent mirror

Covers `jam-sync-never-ends-beside-a-silent-mirror` and `jam-sync-still-never-ends-on-a-slow-link`.

**Who found it.** An independent test of package `mobile`. Each call returned false at its deadline, though all mail was saved.

**Cause.** It waited until no poll was open, and a silent mirror always has one.

**Fix.** A mirror is awaited for 40 s from the first poll that it has left unanswered, or from the device's last sleep.

**A first fix** counted from the latest poll. On a slow link those come less than 40 s apart, so the wait never ended.

**Test.** `TestADeviceBesideASilentMirrorIsCheckedOnceThatHasHadItsTime` and `TestADeviceBesideASilentMirrorStaysChecked`.

**Cost.** A mirror that needs over 40 s is not waited for. A shorter wake can still return false beside a silent one, since that may be only slow.

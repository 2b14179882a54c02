# `SyncUntil` never ended beside a silent mirror

Covers `jam-sync-never-ends-beside-a-silent-mirror`.

**Who found it.** An independent test of package `mobile`. Each call returned false at its deadline, though all mail was saved.

**Cause.** It waited until no poll was open, and a silent mirror always has one.

**Fix.** A poll that has had 40 s no longer counts as open.

**Test.** `TestADeviceBesideASilentMirrorIsCheckedOnceThatHasHadItsTime`.

**Cost.** A mirror that needs over 40 s is not waited for. A call with a shorter deadline can still return false beside a silent one, since that may be only slow.

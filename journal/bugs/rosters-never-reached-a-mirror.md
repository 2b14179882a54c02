# A roster did not reach the mirror that devices were polling

Covers `roster-succession-skips-the-old-recovery-address`, `roster-dropped-mirror-never-gets-the-roster` and `roster-slow-uploads-shut-mirror`.

**Who found it.** Independent tests of the 60 seconds and of the operator's tools.

**Cause.** `publish` uploaded to the addresses in the new roster, but devices poll those in the one that they hold. And a mirror gave each upload one of 16
places before it had read a byte, so 20 idle connections shut the operator out.

**Fix.** `publish` also uploads to the recovery addresses of every earlier key record and to the mirrors of the live and the last seen roster, and names any that fail.
A mirror charges uploads for the bytes that they have sent, and drops the largest when they come to 16 MiB.

**Cost.** An old recovery address that is gone draws a warning at every `publish`.

**Tests.** `upload_test.go` and `mirroruploads_test.go` in `operator/ops`.

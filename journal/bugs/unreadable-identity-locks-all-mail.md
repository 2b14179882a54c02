# An unreadable identity locks all mail, though its copy is sound

Found by an independent test of the fixes to a device's folder.

**How it shows.** If the disk answers reads of `identity` with an error, as it does for a bad sector, the folder does not open. The same error in
`card` costs nothing.

**Cause.** `isFirstRelease` in `app/devicedir/convert.go` reads `identity` alone, and `unlocked` stops at its error. `Files.Protect` also ignores the
copy: with `identity` gone, `passphrase` says that a running device has been wiped.

**Script.** `cases/bug-ops-unreadable-identity-locks-all-mail`.

**Fix.** In a folder that is sealed, that look may fail. That costs nothing.

**Test.** `TestOneBadOrMissingFileOfTheCredentialsCostsNothing`.

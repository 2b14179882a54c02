# A wipe never ends if `mail.bulk/` is a volume

Release 3.0.0 does the same.

**Who found it.** An independent test of a device's folder.

**How it shows.** The keys are destroyed, but `wipe` exits with 1 and "device or resource busy". So does every later command in that folder, `init` included.

**Cause.** `emptyDir` in `app/devicedir` fails if it cannot remove the emptied directory, so the mark `wiping` stays.

**Script.** `cases/bug-ops-wipe-never-ends-beside-a-volume`.

**Fix.** A mount point is emptied, and stays.

**Test.** `TestAFolderWithAVolumeForItsFilesCanBeWipedAndUsedAgain`.

# A restore swept away the files of a store that was only moved aside

**Who found it.** An independent test of a device's folder, as a lead.

**How it showed.** A user moved `mail.db` aside, as the error advised, and restored a backup or joined again. When she put it back, its photos and long texts were gone.

**Cause.** A store removes each file of `mail.bulk` that none of its rows names, on the guess that a crash of its own has left it.

**Fix.** A restore and a join first move those files to `mail.bulk/replaced`. So does any store with a file that is [not its own litter](store-that-is-put-back-erases-later-photos.md).
Each store takes back from there what its rows name, and only `wipe` erases the rest. A backup no longer fails on a folder within `mail.bulk`, such as `lost+found`.

**Cost.** Those files keep their room until the user deletes that folder, as `restore` tells her.

**Test.** `TestAStoreThatIsPutBackFindsItsFilesThoughAnotherHasRun`.

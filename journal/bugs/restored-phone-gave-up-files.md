# A restored phone erased a new message before its file had come

Covers mail-restored-phone-erases-new-timed-file.

**Who found it.** An independent test of attachments and timers.

**How it showed.** For a day after a restore, a restart made the phone call a file `lost` whose sender had only lost its link. That began the life of a disappearing
message, which was erased, and the file never came.

**Cause.** A restored device took "two owners lack the rest" to mean that its lost folder had fetched the file, for every file that it awaited at any start.
An unfinished upload looks just the same.

**Fix.** The exception is gone. Every device waits the 72 hours for which relays keep an upload, and a restored one says why it waits.

**Cost.** A file that only the lost folder had shows as `pending` for up to 72 hours from its text, where it was `lost` within seconds.

**Dropped.** Keeping the exception for the files that the backup awaited. Their upload may be unfinished too.

**Tests.** `restored_files_test.go` in `endpoint`, and `checkLife` in the simulation. Two tests that took the early `lost` for granted now let the 72 hours pass.

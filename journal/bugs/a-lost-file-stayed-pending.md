# A file that could never come stayed pending (K13)

**Who found it.** The independent check of 3.0.0. `bug-known-lost-file-stays-pending` shows it.

**How it showed.** A phone fetched a photo in a camp, and an older copy of its folder was put back. The photo stayed `pending`, while its sender showed `delivered`.

**Cause.** A phone asked its owners about awaited files only once on each link, and only if it knew of a rollback. The sender brought them the lost store's answer 20 s later, and nothing else showed the rollback.

**Fix.** Every device asks about the files that two owners lack, after 30 s and then ever more slowly, up to every ten minutes (`inbox/claimcheck.go`).

**Cost.** Those questions, while a file has not been uploaded.

**A second cause.** The script still failed now and then. The phone believed such an answer only if its serial lay in an open leap, and all three owners may have cleared that leap before the sender came.
It now believes any answer of its own for a file that two owners lack.

**Tests.** `TestARestoredDeviceAsksAgainAboutAFileThatItsOwnersLack` and `TestAFileIsLostOnceItsOwnersLackItAndHaveItsAnswer`.

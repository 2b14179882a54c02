# A relay settled any doubt about an attachment by deleting it

Covers M1: `mail-passing-read-error-deletes-attachments`, `mail-out-of-files-deletes-attachment`, `mail-boot-without-one-volume-erases-attachments`,
`mail-removed-attachments-go-unreported`, `mail-store-put-back-from-mid-upload-goes-unnoticed`, `mail-disk-copied-to-stand-in-overwrites-saved-mail`,
`mail-stand-in-with-only-files-counts-as-empty`; and `blob-receipt-after-failed-writeback`, which began as a lead.

**Who found it.** Independent tests of the relays' disks, with injected read errors, limits on open files and real mounts.

**How it showed.** Four seconds of failed reads, or one boot without a volume, erased all three copies of a saved file, while `/health` said 200.

**Cause.** Attachments had none of the store's rules. Any error unlinked the file and made its claim an ordinary unfilled one, which no
verdict counted, no merge kept and 72 hours ended. Each start swept the files that the store did not name. Stamps counted only letters.

**Fix.**
- No fault removes a file. Its name decides every byte, so the relay reads it again as far as it is right, and writes only checked chunks over it.
  Errors need no classes, and three files that are damaged in different places mend each other.
- A held claim whose file fails is *short*: stored as promised, reported as a lost store, and not set aside by a hand-off. That ends
  when the file is whole or acknowledged. Unlike a lost store it stops no delivery, since no record can be missing.
- A status lists the files first, and all are read in the background. A file is read back after its sync, from the disk.
- Files that no row names stay until the relay is settled on a whole store. A merge takes every file, and every claim.
- Stamps are renewed for claims, and a stand-in that has claims holds mail. Other disks are merged from `merge/`. The metrics port takes 16 connections.

**Cost.** Each blob is read once more before its receipt, and 1 MiB/s goes to the background reading. One failed read makes the cell unsafe to burn for
a second or two.

**Dropped.** Telling passing errors from damage, as the store does: a wrong class would again cost a file. Calling the whole store lost: three
relays with a different bad file each would never have been made good.

**A mistake.** At first a failed sync also made the copy start again, so a disk that had turned read-only stopped serving sound files.

**Left.** A copy into `stand-in/` was [mended later](relays-trusted-their-folders.md). Damage to a file that nobody reads is found only by the next pass.

**Tests.** `internal/relay/files_test.go`, `internal/relay/daemon/merge_test.go`, and `failFiles` and `rotFiles` in the simulation's `Harsh`.

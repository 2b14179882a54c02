# Deleting one tiny file erased another

Covers mail-tiny-files-share-a-blob.

**Who found it.** An independent checker of clients' records, under ordinary load.

**How it showed.** Of 60 one-byte files, about 15 turned `lost` when other messages were deleted.

**Cause.** A blob's id is a hash of its ciphertext, and one byte has 256. `Draft.Finish` overwrote the entry of an equal blob, and so forgot its holders.

**Fix.** Equal blobs are one blob, with all their holders. Each message reads it under its own key, so each gets its own bytes. No cost.

**Dropped.** Making ids unique. Drawing another key ends at 256 files and does nothing about a received one. Padding changes what a blob's size means to 2.0.0.

**Test.** `TestDeletingATinyFileLeavesEveryOther` in `device`.

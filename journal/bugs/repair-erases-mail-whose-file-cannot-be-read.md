# A repair erases mail whose file cannot be read

**Who found it.** An independent test of a device's folder.

**How it shows.** A long text's file cannot be read during one command, which repairs a page of `mail.db` that belongs to another message. The text is lost for good, though its file is sound afterwards. So is a photo.

**Cause.** `isAway` in `kv/sqlitekv/missing.go` counts a failed read only for a row in `badSectors`. Only `skippingLost` adds to that, so a salvage that is the first to read the file drops its row.

**Script.** `cases/bug-ops-repair-erases-mail-whose-file-cannot-be-read`.

**Fix.** A repair keeps such a row too, and reports it as away.

**Test.** `TestASalvageKeepsTheRowOfAFileThatItCannotRead`.

# A short outage of a memory card erases mail

Release 3.0.0 does the same.

**Who found it.** An independent test of a device's folder.

**How it shows.** The card fails all reads for three seconds, while `inbox` reads a long text that is not in the page cache. The text is lost for good, though the card is sound afterwards.

**Cause.** `confirmUnread` in `kv/sqlitekv/unread.go` takes the disk to work if `mail.db` and its log can be read. The page cache answers those reads. So after 2.1 s `skippingLost` deletes the row, with the only key to its file.

**Script.** `cases/bug-ops-short-outage-of-a-card-erases-mail`.

**Fix.** On Linux those reads bypass the cache, and a disk that is wholly away gets ten seconds before the device stops. On any system, a file that cannot be read counts as
[away](a-week-gave-up-mail-that-was-away.md), and keeps its row. Only wrong bytes end that.

**Cost.** The device stands still during such an outage.

**Test.** `TestAFileThatCannotBeReadForALongWhileKeepsItsRow`. Only the script has a real page cache.

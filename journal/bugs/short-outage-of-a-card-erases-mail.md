# A short outage of a memory card erases mail

Open. Release 3.0.0 does the same.

**Who found it.** An independent test of a device's folder.

**How it shows.** The card fails all reads for three seconds, while `inbox` reads a long text that is not in the page cache. The text is lost for good, though the card is sound afterwards.

**Cause.** `confirmUnread` in `kv/sqlitekv/unread.go` takes the disk to work if `mail.db` and its log can be read. The page cache answers those reads. So after 2.1 s `skippingLost` deletes the row, with the only key to its file.

**Script.** `cases/bug-ops-short-outage-of-a-card-erases-mail`.

# A device read damage as data

Covers mail-bad-sector-read-as-mail, mail-damaged-photo-saved-as-noise, mail-damaged-attachment-shows-complete,
mail-read-fault-lists-nothing, mail-damaged-log-reuses-positions, mail-queued-body-kept-once, mail-short-store-lists-nothing,
mail-older-page-hides-mail, mail-live-copy-has-silent-holes and K11.

**Who found it.** Independent tests of a device's folder, with spoiled sectors, files and copies.

**How it showed.** `inbox --save` wrote noise, and `read` printed a message from nobody. Listings were short or empty, with exit 0. A file
with a hole was acknowledged and shown `complete`. Lost messages' positions went to other mail. One lost file cancelled a queued message.

**Cause.** `Get` kept its buffer of zeros across a salvage. A read that stopped the host still answered its caller. Nothing tied a page to
the moment of the others, or a log to its length. The shelf went by its counts and never by its pages. Both copies of a large value shared a file.

**Fix.**
- A turn whose read failed answers with that error, and sends no frame.
- Logs are numbered, each frame and page bears its log's number in its nonce, and `mail.db-ages` lists what each should bear and how long
  the log was. Any mismatch is damage. The salvage then prefers the newer copy of a row, drops what the index no longer has, skips positions,
  and names the missing messages.
- A blob that lacks a page is no longer whole, and shows as `lost`. A download is read back before its ack, and fetched again if need be.
- A blob has a spare of each page until it is saved. A value that is kept twice has two files, and a sent text's copy is now one.
- `inbox`, `read` and `outbox` say when mail may be missing.

**Cost.** Two more syncs for each checkpoint, one unsynced write for each commit, and 4 bytes a page. The first start reads the whole store.
A download is read once more, on the loop, and a file that the local API serves whole is read twice. Unsaved files and sent texts take twice their room.

**Dropped.** One sum over all pages, checked at each start: it reads the whole store for every command, and cannot name the page.

**Left.** A whole earlier folder is still told only by the relays. Messages that were lost with the log, or lie below the last skip of positions
when the index is lost too, are warned of and not named. The files of a lost message keep their room. A desk's ledger has no ages.

[A list of ages that is out of date](stale-ages-destroyed-mail.md) was a bug of this fix.

**Tests.** `ages_test.go` in `sqlitekv`; `damage_test.go` and `TestAListingThatMeetsAReadErrorFails` in `device`.

# A desk's ledger took an old page for new (K72)

**Who found it.** The project's own journal.

**How it showed.** A disk lost a write that it had confirmed. The ledger then read that page as it was before, so the desk could forget an open invitation or an unfinished revocation.

**Cause.** Only a device's store kept a list of its pages' ages.

**Fix.** The ledger keeps one too, in `ledger.db-ages`. It has every row twice, so one old page is mended, as is a list that has gone back. Anything worse stops every command until the operator
restores a backup, or accepts the earlier moment by deleting the list. A device's store can go on after such a loss and warn. A desk cannot, since a background command would be the only one to hear it.

**Cost.** Three more syncs for each transaction that writes, and the first start reads the whole ledger. The first write raises the ledger's format to 4, which 3.0.0 refuses: its pages bear no age, and would pass for old ones.
A `ledger.db` that is put back without its list needs that deletion.

**Left.** A disk that loses the writes to both files is the same as a backup of the folder. A repair needs room for a second copy. Without it the ledger can still be read, and a write says how much room it needs.

**Tests.** `lostwrite_test.go` in `operator/desk` takes back each write of twelve commits: alone, in pairs and all together. `TestALedgerOutlivesTheLossOfAnyOnePage` now puts the list back with the file.

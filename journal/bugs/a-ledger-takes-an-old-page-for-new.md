# A desk's ledger takes an old page for new (K72)

Open.

**Who found it.** The project's own journal.

**How it shows.** A disk loses a write that it has confirmed. The ledger then reads that page as it was before, so the desk can forget an open invitation or an unfinished revocation. A repair of a ledger also needs room for a second copy.

**Cause.** Only a device's store keeps a list of its pages' ages. No fix has been tried.

**Test.** `TestKnownALedgerNoticesAPageThatHasGoneBack`.

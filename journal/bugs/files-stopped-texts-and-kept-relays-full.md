# Files that waited stopped later texts, and fetched ones kept a relay full

Covers COR3 and COR5. **Found** by an independent test of the core. In both, a limit blocked the very thing that had to pass.

## COR3

**How it showed.** A phone had put off 1.1 GiB of one sender's videos. That sender's next text of 5 kB stayed `queued`, with every text behind it (`bug-core-put-off-videos-stop-all-later-texts`).

**Cause.** A long text's body is a blob, and was charged to the same quotas as attachments.

**Fix.** A sender says which claim is a body, and bodies have their own quotas. Owners store that and hand it on. A body is fetched before its letter is acknowledged, so nothing that is put off can fill those.

**Dropped.** A reserve for any small blob whose letter waits needs no new field. But put-off photos would take it, and it would then be either full or without a bound.

**Cost.** One byte for each claim of a body. One sender may hold 1 GiB more at a relay. The flag is not signed, and a sender or an entry relay of 3.0.0 leaves it out. The body is then charged as a file, as before.

**Tests.** `TestFilesThatArePutOffStopNoText`, `TestLongTextsHaveAQuotaThatANewOwnerKeepsApartToo`.

## COR5

**How it showed.** With under 16 MiB free, three relays kept 360 MiB of files that had been fetched, and went on refusing mail (`bug-core-fetched-files-keep-full-relays-full`).

**Cause.** A full relay took only answers that deleted a letter. A claim's ack deletes none.

**Fix.** An answer that a claim waits for always has room. There are two for each claim at most, so it costs nothing more.

**Test.** `TestFullRelaysDeleteTheFilesThatHaveBeenFetched`.

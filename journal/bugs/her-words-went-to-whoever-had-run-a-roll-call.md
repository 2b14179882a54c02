# Her words and her place went to whoever had run a roll call

**Who found it.** An independent test of the pages (P1), and one of the clients (`bug-client-dismissed-manager-gets-her-place`).

**How it showed.** She called for help, blocked her manager and left his team. His table still got each text and position that she added. Her laptop knew nothing of the block. A manager who had been dismissed while her phone was off got her place as soon as it started.

**Cause.** A roll call that had been answered once was never quiet again, and her phone's own answer counted as that. Authority was read from lists that still had a dismissal waiting. A block stayed on one device.

**Fix.** [Who gets her words](../who-gets-her-words.md) has the rules, which are in `app/rollcall/told.go` and `endpoint/screen/siblings.go`.

**Cost.** A manager who asks after she has called learns only that she needs help, until she next adds to her call. So does the caller of a roll call that she has deleted, unless that is her duty desk. After a start or a new question, a manager's `help` waits for one reading of her mailbox: 0.3 s and two round trips, or a minute at most while mail keeps coming.

**Tests.** `told_test.go` in `app/rollcall`, `TestHerDevicesShareBlocks`, `TestTheFormNamesWhoGetsHerWordsAndABlockEndsThat` in a browser, and `checkReaders` in `Musters`.

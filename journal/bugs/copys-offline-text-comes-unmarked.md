# A copy's offline text comes unmarked

`cases/bug-mail-copys-offline-text-comes-unmarked` shows it.

**Who found it.** An independent check of a record of clients' requests.

**How it shows.** A standby is restored on a machine that has just started, and an order is written there offline. The first laptop sends a correction 10 s later.
When the standby connects, the order arrives last, with no mark. All clocks are right. If the standby had heard the relays' time before, the order is marked `late`.

**Cause.** A restored device that lacked the relays' time took the time of sealing for that of writing, since its own clock might be about to be set.

**Fix.** It notes the machine's uptime, and counts back from the relays' time once it has that. It costs about 12 bytes in each such message's row.

**Beyond it.** If the standby reboots before it connects, only its wall clock could tell. That is not trusted, since it would make a restored phone's correction `late`. Both copies warn that they run twice.

**Test.** `TestAStandbysOfflineTextIsLateBehindTheFirstLaptopsNext`.

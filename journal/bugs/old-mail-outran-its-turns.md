# Old mail outran its turns when its mailbox moved

**How it showed.** Mail of a sender's two stores waited at the upgrade, and the later store's dates were behind. A phone that was awake while its mailbox
moved took it by the dates, with no mark. That was 2 of 1,200 seeds of `TestUpgraded`.

**Cause.** Letters and [their turns](../converting-old-mail.md#the-order-of-two-stores-mail) are handed over apart, and a turn needs two relays' word.
A new owner that had no turn yet gave the same reply as one that knew there was none. The same silence ended a converted store's survey of its old acks,
so a backup could miss its warning of a gap.

**Fix.** A relay offers another cell its answers only once that has its old acks, so that offer means "you have everything". A reply is `Partial` until two relays of
each possible former home have said so, or all three if an ack in question has only one's word. Old mail, in either form, waits until two owners agree on its place, or all three
have replied in full. A survey goes on after a partial list. A message that is sent again also asks for earlier mail, since its sender may have forgotten its break.

The wait ends after 55 s, once for the name and not for each letter. From then on, the first converted letter that does not follow the last is marked `late`, and so are those after it.
No design can wait for good: a former home that is silent looks the same whether it will return with a turn or has been destroyed. Release 2.1.0 lost a restored sender's order in every move, and marked nothing.

| Option | Why not |
| --- | --- |
| Every segment gets a turn, if only "by date", and the phone waits for two. | A letter that only one relay held at the upgrade would always wait 55 s. |
| An owner stays silent until it has everything. | The phone would take it for away, and lack its acks. One dead cell would slow every letter. |

Seed 7401112 of the stricter `TestUpgraded` then lost its turns for good. A relay with an empty disk called its store made good while it had only one cellmate's old acks,
and the next burn left one relay that counted them. A round to a cellmate is now incomplete until that has taken them (`TestALostStoreIsNotMadeGoodBeforeItsOldAcksAreCopied`).

**Tests.** `TestOldMailKeepsItsOrderWhileItsMailboxMoves` and `TestOldMailWhoseTurnsComeTooLateIsMarked` in `internal/testkit/sim`. `TestUpgraded` now requires
the whole order, and no mark, in every run: it excuses neither a reader that is awake nor a liar.

# A search counted as complete when it had only been tried

Covers `roster-search-made-before-the-link-is-up-counts-as-complete`, `roster-short-send-skips-the-relays-of-a-roster-it-takes` and
`roster-link-drops-after-the-welcome-and-the-search-counts`. Phones have [a fix of their own](short-wakes-saved-on-burned-relays.md).

**Who found it.** Independent tests of the 60 seconds, on real packets.

**How it showed.** A minute after a burn, mail showed as `saved` on the burned cell, while an honest mirror or relay in reach had the roster.

| When | Cause | Now |
| --- | --- | --- |
| `send` started 4 s before its link was up. | Polls and dials that had failed for want of a link counted as made. | When a relay welcomes a device that had no link, or its first proof after a gap comes, whoever has not answered is asked again. |
| Its link broke for some seconds after the welcome. | Open links outlast a break, so nothing showed it. | Whoever has not answered gets a second try, which begins only once a new proof has come. No one break can fail both. |
| `send` took one roster, and a relay that it added had the next. | Only the first roster's relays were awaited. The stored search also outlived `roster import`. | A short run searches each roster that it takes, and any new roster voids the stored search. |
| A roster that moved the recipient's mailbox also completed the search. `Harsh` 77500012 found it, with every device brief. | The held receipts were counted before the sender had followed that roster, and so under the new owners' names. | They are counted in the next turn. |

**Tests.** In `shortruns_saved_test.go`. `Random`, `Harsh` and `Office` also passed 400 seeds each with every device brief.

**Cost.** A silent relay of another cell is dialled twice before a short command shows `saved`. Two breaks, one at each try, can still hide it.

## A fix for phones that was taken back

Package `mobile` was made brief, and searched again after each sleep. That closed `roster-a-phones-short-wake-saves-on-burned-relays`. But `saved` is not only shown: letters behind
a large body, and those beyond the window, leave only once earlier ones count as saved. So beside one dead relay or mirror, a phone whose wakes were shorter than the search never sent them
(`mail-texts-behind-a-long-one-never-leave-in-short-wakes`), and each `SyncUntil` began the search anew (`jam-each-sync-starts-the-search-again`). With 60 relays one is nearly always dead, so that was the worse bug.

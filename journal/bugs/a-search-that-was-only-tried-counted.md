# A search counted as complete when it had only been tried

Covers `roster-search-made-before-the-link-is-up-counts-as-complete`, `roster-short-send-skips-the-relays-of-a-roster-it-takes` and
`roster-a-phones-short-wake-saves-on-burned-relays`.

**Who found it.** An independent test of the 60 seconds, on real packets.

**How it showed.** A minute after a burn, mail showed as `saved` on the burned cell, while an honest mirror or relay in reach had the roster.

| When | Cause | Now |
| --- | --- | --- |
| `send` started 4 s before its link was up. | Polls and dials that had failed for want of a link counted as made. | When a relay welcomes a device that had no link, whoever has not answered is asked again. |
| `send` took one roster, and a relay that it added had the next. | Only the first roster's relays were awaited. The stored search also outlived `roster import`. | A roster that comes in a short run is searched too, and any new roster voids the stored search. |
| A phone woke, sent, and slept. | Package `mobile` counted as a device that runs on. | It is a brief one, and `SyncUntil` waits for the search. A brief device searches again when its first proof after a gap comes. |

**Tests.** `TestASearchFromBeforeTheLinkWasUpDoesNotCount`, `TestAShortCommandSearchesTheRosterThatItNowHolds` and `TestABriefDeviceSearchesAgainAfterASleep`.
`Random`, `Harsh` and `Office` passed 150 seeds each with every device brief.

**Cost.** After `Open`, a sleep or a break of 45 s, a phone shows nothing as saved for about a second, for 13 s beside a silent relay, and for 40 s beside a silent mirror.
So wakes of under 40 s beside such a mirror never show `saved`, though their mail is sent and shows as delivered.

**Not changed.** `send` beside a `run` that has just started can still show `saved` before the search. That device runs on, finds the roster within
its minute, and offers the mail again. Holding its receipts would cost every start most of a minute beside one dead relay, or else hurry a whole fleet's dials.

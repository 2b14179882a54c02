# Mail filled a link that had slowed (K50, K52, L9)

**Found by** the specification's own scenarios on a fleet (K52), the simulation (K50), and an audit of the stated limits (L9).

**How it showed.** We played `fleet-mixed-window` with 60 relays and 400 devices, of which a third fall to 2 kbit/s. Two missed the minute, and a roster took up to 83 s.

**Cause.** Their traces showed a rate of 9 or 17 kB/s, believed for over a minute while answers took 8 to 26 s. A rate was forgotten only if the round trip grew fourfold, but round trips are capped at 3 s,
so a link of 0.7 s or more never did that. And once timeouts are too short every exchange is repeated, and none is timed. Meanwhile letters, look-ups, copies, proofs, rolls and the sweep each
repeated by a timer of their own. The downlink was the fuller direction, since three owners answer each look-up, and three push each text.

**Fix.** One ledger (`endpoint/budget/unanswered.go`) counts every request's bytes, and any answer clears all that left before it. It replaces the outbox's own count of its repeats.

- Letters and look-ups wait for room in it: 4 KiB after a rest, and more only for prompt answers. Their repeats wait until the original has left the link, and so on a thin link do those of proofs and rolls.
- Checks that stand in a queue give a ceiling on the rate: the bytes ahead, over the wait. That takes two home relays, and frames that keep coming, so neither one liar nor a break causes it.
- A thin link that has had a queue takes no copies, and has its standbys wait 10 s.
- The search never waits for room. While it makes a pass on a thin link, mail waits for it.

| The slowest roster at 2 kbit/s, in one run each | Before | After |
| --- | ---: | ---: |
| `fleet-mixed-window`, links shaped above TCP | 83 s | 26 s |
| The same on real packets | 55 s | 36 s |
| `fleet-freeze` | 56 s | 33 s |

Those runs had a first form of the fix, in which chunks waited for room too.

**Cost.** A burst of over 4 KiB after a rest takes a round trip or two more. On a thin link, mail may wait 40 s for a search, and 10 s for a standby.

**What is open.** In the simulation a phone chats while its link falls, and then sends a photo, or a post to twelve people whose cards it lacks. The home relays withhold a burn. Before, 142 of 144 runs were late,
most by over 90 s. Now 5 of 64 posts are, by up to 82 s, and 16 of 32 photos, by up to 166 s. The first 4 KiB, one long letter and the mail that is coming down still make a queue of 30 s, behind which datagrams are dropped.

Photos in both directions have since been mostly mended, and posts in part, by [one budget for such a link](../a-link-that-may-have-slowed.md).

**What failed.**

- Credit for late answers let eleven look-ups into a full link.
- Timing the paths after any late proof, and a ceiling from few bytes, took overloaded relays for a thin link. The device then swept them, which `TestFreshnessProofsThatStayLateStartNoRush` caught.
- Judging by the slower direction held a link of 30 kbit/s to a third of its rate.
- Holding all mail while round trips are over 3 s would have stopped it for good on a link that is simply that long.
- Mail at first waited for the pass after a start too, which can outlast a short wake (`TestMailLeavesInAShortWakeOnAThinLinkThoughManyRelaysAreSilent`).
- Making chunks wait for room cut the late photos to 4 of 32. But an independent test on real packets found that a photo then took three times as long on a sound link with a round trip of 2 s.
  TCP's start made answers too late for credit, and the chunks' window took the resulting pace for the link's (`TestALongLinkIsNotHeldToItsFirstBytes`).
- We had hoped to delete the gauge's presumed queue and the memory of a jam. They cover a link on which nothing is heard, of which the ledger can say nothing.

**Tests.** `TestABurnReachesAPhoneThatChatsOnALinkThatHasFallen`, `TestABurnComesThoughMailWasSentAsTheLinkFell`, `TestALinkThatSlowsUnderMailGetsTheRosterInAMinute` and `budget/unanswered_test.go`.
`TestKnownABurnReachesAPhoneThatPostsToStrangersOnALinkThatHasFallen` shows what is open.

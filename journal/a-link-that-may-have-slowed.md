# A link that may have slowed

**Problem.** Four known misses of promise 3 had one cause: the device went on sending at a rate that its link had lost. A silent LTE link was sent 20 kB of datagrams, dials and knocks within seconds,
which a link of 2 kbit/s needs 80 s for. Mail was the same: a photo began with a window of up to 64 KiB.

**The rule.** The ledger of unanswered bytes now also keeps the time at which the thinnest link would have carried them all (`Budget.FreeAt`). Time brings that nearer at 2 kbit/s, and an answer at once.
Acks, dials, knocks and granted chunks count too.

| Who waits for it | How |
| --- | --- |
| A silent link's datagrams | They begin when the silence shows, and keep the queue under 0.3 s. |
| Its knocks and dials | The datagrams show the link's return as well, so there is a knock only every 8 s. What has not fitted leaves in one rush, at the last moment that suits the link as it was measured. |
| A thin link's datagrams and pieces | They wait for the mail ahead of them, and new mail waits for them. That now covers downloads, the fetching of a claim, and later passes. |
| A photo | Its first window is 4 KiB, unless the round trip is under 45 ms. |
| An ack | It is not repeated on a path while the first may be in the queue. Standbys' offers had drawn a dozen for one text. |

Holding dials back is safe only if datagrams pass, so every device now sends one to a home relay early in its run. If they do not pass, its dials keep their time, and in a block they last 11 s and recur every 30.

## What it gains

These are simulated runs with 60 relays, or 21 where mail fills the link. The link is LTE until it falls. Each cell gives the late runs, and the slowest in seconds. 180 is where a run was cut off.

| The link falls to | Before | Now |
| --- | --- | --- |
| 2 kbit/s as all relays but one are blocked, behind buffers of 1.5 to 30 s | 9 of 16; 180 | 0 of 40; 41 |
| The same just after a roll, with no buffer limit and one datagram lost | 15 of 16; 90 | 0 of 40; 58 |
| 2 kbit/s behind a token bucket | 7 of 16; 180 | 0 of 40; 36 |
| 30 kbit/s and a round trip of 6 s during a block, with no UDP | never in time in its test | 0 of 16; 45 |
| 4 kbit/s just after a roll, with a liar in each cell | 9 of 16; 66 | 3 of 48; 75 |
| 30 kbit/s just after a roll, with no UDP | 2 of 16; 74 | 1 of 48; 62 |
| 2 kbit/s before a photo is sent | 12 of 16; 180 | 2 of 48; 120 |
| 2 kbit/s before a long post to twelve | 11 of 16; 180 | 6 of 48; 74 |
| 2 kbit/s before a photo is received | 15 of 24; 180, with only the datagrams' rule | 0 of 48; 54 |
| 2 kbit/s after the first minute of a block | 9 of 16; 180 | 15 of 24; 180 |

`fleet-mixed-window` kept every promise with 2,000 real devices and 60 relays, in one run on an overloaded machine. It was not run with 24,000.
None of the rows was run on real packets, where the kernel's repeats on the three silent connections take some seconds more. So the second row's margin of 2 s will not hold there.

**What it costs.** A quick link that falls silent, and whose one honest relay loses three datagrams or takes only TCP, finds it after 57 s, and not 53 or about 40. If that link also falls to a round trip of 2 s at that moment, it is late,
by arithmetic. A photo after a rest takes about one more round trip. On a cramped link a standby steps in after 20 s, and not 10.

## What stands in the way

- **The minute is full.** Silence shows after 27.5 s, two passes take 24 s, and the answer and the roster 6 s. A link that was measured at 700 ms must begin its rush sooner, and is late in over half of the second row's runs.
- **A long block.** A quick link needs a dial to each relay every minute, and the kernel sends each up to five times. With the datagrams that is 385 bytes a second. Shorter dials would lose a relay that takes only TCP on a long or lossy link,
  which seems the likelier case. The chain of neighbours has the same cause. A neighbour could time the link, but a lying one could then slow the search.
- **Chat nearly fills 2 kbit/s.** While a long letter holds the uplink, each text comes down from all three relays, and the datagrams' answers are dropped behind them. The device cannot see that queue.

## What went wrong

- Holding datagrams for the mail's queue, without stopping the mail in time, starved them: 24 of 24 photos were late.
- Counting a look-up's answers against the uplink held datagrams for 20 s on an idle link.
- A datagram that was sent into a blackout was taken for proof that none pass. It now counts only if a relay is heard just afterwards.
- Dials of 11 s all connected as a blackout ended, and a fleet without UDP needed 24 s for its first links, where it had needed 4. Those guests now let the home relays go first, which gives 3.5 s.
- The slow pace went on while relays were answering, so guests that forge rosters were dialled ahead of it. Three answers now end it.
- We thought of asking at once the relays that a prompt roll lacks. That helps only against home relays that withhold a roster and yet pass the roll on, which no liar would do.

**Tests.** `internal/endpoint/fallen_link_test.go` and `slowed_fleet_test.go`.

## Later

- [Shorter questions](bugs/late-dials-miss-a-longer-round-trip.md) made room for the dials to leave at 52 s.
- Among forgers at 30 kbit/s, the true roster's pieces were dropped behind whole forged ones that guests sent, and one run never got it. A slow link's dials now wait while claims are being fetched, for up to 48 s after the last roll.
  Eight runs then took 14 to 36 s, and 16 to 41 s before. So the gain shows only in the two runs that had failed.
- Asking again for as long as no other cell had answered gained nothing: 1 of 100 photos was late with it and without. Nor did discounting the datagrams that had left at a quick link's pace. Neither was kept.
- A link that falls just after a roll gained nothing. With a liar in each cell, 13 of 120 runs were late before and 14 after. Without UDP, 2 and 4 were.
- A long post is still late in 13 to 16 runs of 100. Two or three letters of 3.3 kB leave before anything has shown the fall, since a lone letter may pass those that have timed out. With the chat's acks that is a queue of over 40 s.
  Stopping that while 3 KiB are unanswered, and letting only one long letter leave unanswered, gave 10 of 100. It would cost every long post a round trip, and was not kept.

## On the real programs

Each is one run on a busy machine.

- **Real packets, 64 devices and 60 relays, of which ten froze and forged rosters.** Groups of eight restarted every 9 s, woke for 5 s in 15, were restored, or sat out a blackout. Others fell to 2 kbit/s as they fetched a photo of 130 kB, sent a long post,
  or lost all relays but one. A burn reached the last in 41 s, and the checker passed. Home relays did not withhold it, but for the liars. The fleet's phone that took 70 s behind a photo was not reproduced. In the simulation 1 such run in 100 is late, by 3 s.
- **Six devices of this release on twelve relays of 4.0.0,** and then with two of each three upgraded. None said that it was cut off, though one restarted every few seconds. With all relays but one stopped, and only UDP to that one, a renewal
  took up to 38 s from an upgraded relay and 40 s from an old one. The old one was sent no short question.

## A last look before 5.0.0

[The lying home relay](bugs/a-lying-home-relay-delays-the-dials-on-a-longer-trip.md) is fixed. The other misses were traced again, and stay. The rules that lost are in the commit "Try three more rules for links that have just slowed", and the next one removes them.

| The miss | Late runs | Where the seconds go | Tried | Result |
| --- | --- | --- | --- | --- |
| It falls to 4 kbit/s after a roll, with a liar in each cell | 9 of 48; 62 s | The pass waits until 33 s, since an overload looks the same. Questions take 10 to 17 s, and the claims the rest, at a rate that is guessed between 260 and 690 bytes a second. | Counting headers when deciding to rush the claims | 10 of 48; 64 s |
| It falls to 30 kbit/s after a roll, with no UDP | 1 of 48; 61 s | The round trip grew in two steps, of which neither showed another link, so the old rate stayed. | Comparing with the trip of 13 s before | 1 of 96; 63 s. In a growing overload it added 12% to the visits. |
| A long post as it falls to 2 kbit/s | 5 of 64; 110 s | Two letters of 3.3 kB and twelve look-ups fill the uplink for 36 s. Three relays then repeat their offers behind them, and the first datagram leaves at 48 s. | Nothing new | |
| It falls to 2 kbit/s in a long block | 16 of 16; over 180 s | The dials' repeats and the knocks take more than the link has. | Dials of 3 s after a minute of silence | 9 of 16; 150 s |
| | | | That, and a knock only every 8 s | 7 of 16; 150 s. By design it also delays a link's return. |

Only an earlier pass would mend the first row. Whatever could tell it from an overload is either the withholding relays' own word, or a visit that every overloaded device would make too.

`TestASlowLinkThatLosesThreeDatagramsGetsTheRosterInAMinute` had once missed at one seed in 60. It missed none of 48 seeds before these changes, and none of 120 others after them. The slowest took 58.3 s.

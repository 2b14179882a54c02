# Failures that could not be reproduced

| Run | What happened | What is known |
| --- | --- | --- |
| `load-and-check-3`, seeds 58202, 4101 and 7101 | A saved file was not fetched, and a roll call's table was wrong. | [They did not recur](checks-of-teams-and-roll-calls.md), and their records are gone. |
| An upgrade under load, seed 59302 | It timed out. | Not traced |

## Seen once, and not fixed

[The independent check](independent-check-5.0.0.md#findings) has the first three, and [the storms](storms-5.0.0.md#traced-and-left-as-they-are) the last. None lost mail.

- After a disowning, a desk listed a call for help under her laptop's name, and not her own.
- After three faults in one cell, mail that its sender still had did not move for two minutes (`Harsh` 43100134).

## Leads that nobody has followed

Independent tests left these. Those that were only read may be no bugs.

| Lead | Evidence |
| --- | --- |
| While both managers get mail without pause, a restored phone waits over a minute to post. A manager whose reading of her mailbox was cut short vouches for no list, so it must ask again. Any idle member's answer ends the wait, and so does `team accept`. | A delay, and no wrong answer. The simulation gave 68 s at 20 texts a second, and under 1 s at 5 a second or with an idle member. Real runs gave 100 s twice. |
| When a command makes way for `run`, any other waiting command can take the folder first. Behind 12 or more of them, on a disk that stalled for seconds, `run` started 57 s late. The commands sent and fetched mail meanwhile. | `FAULTS=all cases/load`, seed 1030132, once. A delay, and no wrong answer. |
| A relay's link to a cellmate stayed silent for 70 s after that one's line was no longer throttled, while the link the other way worked. `status --check` warned, rightly, and no mail was late. | `FAULTS=all cases/load`, seed 1010102, once. A silent link is kept for three minutes if its peer shows that it runs. Whether TCP or the relay held it up is not known, so the rig now keeps each relay's sockets when this happens. |
| A roll call of 10,000 real devices slowed to ten answers a second, with a seventh of them missing. | [One run](letters-to-many.md) on four busy cores, with a change that was not kept. Five later runs did not show it. |
| Three large refills of the benchmark ended when a relay refused a light device's letter for a missing predecessor. | [The figures' runs](figures-5.0.0.md). Not traced |
| Firefox's own process crashed once as the web app was reloaded, on an overloaded machine. | Not traced |
| With one owner gone and another whose takeover is incomplete, a restored phone takes under two letters a second. After worse faults, mail stood still for two minutes. | Three `Harsh` seeds of [the storms](storms-5.0.0.md#traced-and-left-as-they-are) |
| A restored sender showed `saved` for 225 s, though the recipient had long had the files. | `load-of-people`, seed 5100212, once. Her cell had moved, and about 50 other polls shared the sender's link. A delay, and not traced. |

## Leads that were followed

| Lead | Result |
| --- | --- |
| A ready welcome came ahead of the greeting's answer, and one lying owner could free cancelled mail. | [Both were real, and are fixed.](bugs/a-stale-word-freed-cancelled-mail.md) |
| A team's mail was read to its end on one relay's word, and `SyncUntil` ignored a move. | [Both were real, and are fixed.](bugs/one-relay-said-that-no-mail-waits.md) |
| A stamp could wait for the next packet. | [It left 750 ms late, and is fixed.](bugs/a-rollback-before-the-next-stamp.md) |
| A restored phone marked a message `late` after a gap, with nothing later in its inbox (`Harsh` 7210413). | That seed no longer draws the run. A fresh one had the same signs, and [is fixed](bugs/a-thiefs-date-made-mail-late-after-a-gap.md). |
| A restored phone lacks a saved file if two owners run 4.0.0, or its backup lacks the key. | No copy of the key is left, so nothing could open it. [Both ends say so.](bugs/a-restore-gave-up-a-saved-file.md) |
| A relay could undo a push "stop". | [That wakes nobody](bugs/a-relay-handed-back-an-ended-subscription.md), since the app also ends the subscription. This was only read. |
| A restored directory forgets its counts. | True, and now in the manual. Each restore gives a phone one more day's searches, and no phone can cause one. To refuse everyone for a day would do more harm. |

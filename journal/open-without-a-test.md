# Failures that could not be reproduced

| Run | What happened | What is known |
| --- | --- | --- |
| `load-and-check-3`, seeds 58202, 4101 and 7101 | A saved file was not fetched, and a roll call's table was wrong. | [They did not recur](checks-of-teams-and-roll-calls.md), and their records are gone. |
| An upgrade under load, seed 59302 | It timed out. | Not traced |

## Within a stated limit

One lying owner can have a folder that was put back by hand [send what its copy had cancelled](bugs/a-stale-word-freed-cancelled-mail.md). The simulation shows it at 6 seeds of 6.
No promise covers a cancel, and [the threat model](../docs/threat-model.md#restores-and-copies) states the limit.

## Leads that nobody has followed

Independent tests left these. Those that were only read may be no bugs.

| Lead | Evidence |
| --- | --- |
| While both managers get mail without pause, a restored phone waits over a minute to post. A manager whose reading of her mailbox was cut short vouches for no list, so it must ask again. Any idle member's answer ends the wait, and so does `team accept`. | A delay, and no wrong answer. The simulation gave 68 s at 20 texts a second, and under 1 s at 5 a second or with an idle member. Real runs gave 100 s twice. |
| A relay's link to a cellmate stayed silent for 70 s after that one's line was no longer throttled, while the link the other way worked. `status --check` warned, rightly, and no mail was late. | `FAULTS=all cases/load`, seed 1010102, once. A silent link is kept for three minutes if its peer shows that it runs. Whether TCP or the relay held it up is not known, so the rig now keeps each relay's sockets when this happens. |
| An honest relay that finishes catching up sends its ready welcome before it answers the greeting (`AnnounceReady`). That may free [mail that a copy had cancelled](bugs/a-stale-word-freed-cancelled-mail.md), if it comes before another owner's answer. | Read |
| If a relay's commits take over a second, a stamp can wait for the next packet. | Read |
| A restored phone that gets a pouch reports a gap, and marks that sender's next message `late`, with nothing later in its inbox. | `Harsh` 7210413, once in 1,000, on a build just before 4dd23fac. The seed draws another run now. The mark is needless, and nothing is lost. |
| A roll call of 10,000 real devices slowed to ten answers a second, with a seventh of them missing. | [One run](letters-to-many.md) on four busy cores, with a change that was not kept. Five later runs did not show it. |
| `TestASlowLinkThatLosesThreeDatagramsGetsTheRosterInAMinute` misses the minute at one seed in 60. | Seen before 4dd23fac, and not tried since. |
| A relay can hand a new owner a push subscription that its user has turned off, since her "stop" is not signed. It lasts until her app next opens. | Read |
| A restored phone still lacks a saved file if two of its owners run 4.0.0, or if its backup lacks the letter's key. | Read |
| A directory device that is restored forgets how many names it has given each phone. | Read |
| A team's manager reads her mailbox to its end on one relay's word, and `SyncUntil` does not ask about a mailbox that is being moved. | Read |
| Firefox's own process crashed once as the web app was reloaded, on an overloaded machine. | Not traced |

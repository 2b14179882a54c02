# Failures that could not be reproduced

| Run | What happened | What is known |
| --- | --- | --- |
| `load-and-check-3`, seeds 58202, 4101 and 7101 | A saved file was not fetched, and a roll call's table was wrong. | [They did not recur](checks-of-teams-and-roll-calls.md), and their records are gone. |
| An upgrade under load, seed 59302 | It timed out. | Not traced |

## Seen once, and not fixed

[The independent check](independent-check-5.0.0.md#findings) has the first three, and [the storms](storms-5.0.0.md#traced-and-left-as-they-are) the last. None lost mail.

- After a disowning, a desk listed a call for help under her laptop's name, and not her own.
- After three faults in one cell, mail that its sender still had did not move for two minutes (`Harsh` 43100134).

## Seeds of `Random` that nobody has traced

They failed on commits around a5dfec4e. Any change moves what a seed draws, so they may not fail on another.

| Seeds | What the checker said |
| --- | --- |
| 93001986, 93001965, 93002547, 93003549 | Mail came out of order, or a repeat was `order_unknown` and not `late`. They pass at six commits around that one. Fresh seeds with those words were [faults of the check](changed-scripts.md#a-repeat-behind-a-message-that-has-no-time). |
| 93000623, 93001047 | A relay wrongly called a roster current. The check [had a fault](changed-scripts.md#two-calls-of-one-number) that says the same. |
| 91001715 | A timed text's life was wrong on a failing disk. |

## Seeds that were traced, and left

Those of `Musters` and `Watches` are in [one-rule-for-a-calls-notes](one-rule-for-a-calls-notes.md#the-old-seeds).

| Seed | What was found |
| --- | --- |
## Left open by the fixes since 5.0.0

- A call's alarm is lost if its three owners are down at once. The work of a mailbox's list of queues and of a feed's stop still grows with their lines.
- At full size, [one phone at 2 kbit/s missed the minute](a-blackouts-end.md#the-two-phones-that-missed-the-minute) in `fleet-blackout`, and one in `fleet-freeze`. 5.0.0 missed it in one blackout of two, and passed the freeze by a second.
- `TestRelaysWakeAClosedAppThroughAListedPushService` once waited for good for the locked app's alert, under the race detector. It did not repeat. We suspect that its polling made Chromium forget the notification, so it now waits for `showNotification` first. If it stops at `hasAlerted`, the fault is the app's: `alertWhileLocked` misses mail that comes before its first successful look.
- A download on a link that has fallen still misses the minute at 1 to 3% of seeds, though `TestABurnReachesAPhoneThatDownloadsOnALinkThatHasFallen` passes at its own.
- With a forging liar in each cell and one honest relay, 16 of 52 phones at a steady 4 to 8 kbit/s missed the minute, and 10 of 52 on 5.0.0. The machine was overloaded. The threat model says that 4 kbit/s is enough.
- A lying relay can still idle an overloaded cell at one seed of 8, and the test of quiet senders misses at one of 16.
- With 5% of packets lost and a relay paused, 89 of 4,800 simulated texts took over 500 ms, where 46 to 62 had. It may be chance.
- Beside relays of 5.0.0, six of 20 texts took 1 s to be saved, and not 0.01 s. The ration on questions of c5a6c21b is the likely cause.
- `cases/load-mixed` with `FAULTS=ordinary,phones,liar` still finds new kinds in two seeds of five: a `safe` that stays `mail_lost` (4518813), and a needless `order_unknown` (9271046). Mail for a revoked device can wait, and count as unsaved.
- A dropped enroller's empty profile looks like a thief's, so a phone can show duty addresses that were taken away (`Musters` 823027).
- One cell's benchmark takes 498 µs of relays' CPU for a message, where 5.0.0 took 423. Which change did that is not known.
- `merge` skips the commits after a gap in a damaged log, and takes nothing if a table is missing.
- `Harsh` can call a true `may_repeat` false (8200122, on a commit that was not kept). A restored sender wrote under a key, straight to a new phone in a camp, which could not ask its owners whether the former phone had seen that key. [The manual](../docs/devices.md) promises that mark. `checkLate` knows of a letter's `Break`, but not of the `Forgetful` field, which lasts 30 days.
- `Erasing` can take a deletion that never returned for one that was made (64000157, at 828e2b26 and bbdca2cb). A post had two copies. Deleting one returned at once. By a reading, the other's waited for the relays' word on its recipient's devices, and its sender was killed 0.9 s later. So the text stayed on the disk, and nobody had been told otherwise. The check sets `deleted` at the call.

## Open since 5.0.0, and not worked on

Independent tests and a review of 5.0.0 listed these. None has been tried again since, so another fix may have ended one. Older entries use the same ids for other bugs.

| Id | Pages |
| --- | --- |
| P17 | With one of two cells down, a connected device in the other says that it may be cut off, and `doctor` blames a freeze. |
| P18 | A text to a paused device whose cell is down offers Cancel, which then says that it is too late. |
| P19 | A new text can land out of view, above unsent ones, with no sign. |
| P20 | Cards of roll calls and calls cannot be closed, and can leave no room for messages. |
| P21 | After a wipe, the web app answers a new invitation by saying falsely that it has joined. |
| P22 | A change of passphrase accepts ten spaces and one letter, and that letter alone unlocks the app. |
| P23 | "Use it here" in a second tab drops a file that is being sent, and leaves texts unsent. An update can hand the app to a forgotten tab. |
| P24 | Four ways back in the web app lead nowhere: a restore while locked, a revoked device, an eviction with the site down, and the padlock's screen. |

| Id | Waits, load and crashes |
| --- | --- |
| K41 | [An overload feeds itself](bugs/an-overload-feeds-itself.md). With no filter upstream, a million devices do not recover on machines that take in under 65,000 packets a second, and a burn can then miss the minute. Only [the model](the-tide.md) shows it. |
| K48 | A silent link between cellmates, a restored sender's stale `saved` and an upgrade that timed out, each listed on this page, are untraced. |
| K49 | In [the benchmarks](figures-5.0.0.md) three refills stopped at a refusal and one never ended, one run's slowest 1% took 37 s, and one message of the million was never saved. |
| K50 | Waiting commands can keep `run` out for 57 s, and a restored phone may not post for 100 s. A post that waits for its list holds later sends for 20 s. |
| K51 | A passage through a stand-in can wait minutes after a break. New and restored phones get no mail while their cell is down, and a restored sender's queue waits too. |
| K52 | Beside a dead relay, `saved` takes 28 to 64 s after a start. A liar can hold a restored sender's mail for six minutes, files wait a day after a copy has run, and a quota can keep a move from settling. |
| K53 | Firefox crashed at one reload of 15 under load, and two of 14 joins failed to download. After a power cut it refuses all writes until it is restarted. |
| K54 | Devices' memory [had not levelled off](a-steady-load.md) after two hours, and a relay reached 772 MB. |

| Id | Holes |
| --- | --- |
| K58 | One lying relay can pass new mail to a revoked phone, or hand in its mail as old. While a cell is down, two can join it to a live device. |
| K62 | Deletions and blocks hold on one device only. A call's text and place outlast deletion by a day, the browser's history keeps the invitation, and a place stays in makers' notes, PDFs and archives. |
| K63 | The web app takes a replaced root's release until the site is signed again, and takes a pasted invitation at a seized site. A local proxy can race the launcher's ticket. |

| Id | Programs of 4.0.0 |
| --- | --- |
| K9 | A letter to many holds up all later mail at a phone that has gone back to 4.0.0, unless its sender is online. An erased one cannot be sealed again. |
| K19 | A caller on 4.0.0 keeps her `safe` if she deletes the roll call and then calls for help. |
| K37 | A manager on 4.0.0 can miss a removal, so the removed phone still gets posts. |
| K56 | A desk on 4.0.0 revokes only her first device. With an old signer it also drops new roster lines, and does not say so. |
| None | With two owners on 4.0.0, a restored phone can lose a saved file. |

## Leads that nobody has followed

Independent tests left these. Those that were only read may be no bugs.

| Lead | Evidence |
| --- | --- |
| While both managers get mail without pause, a restored phone waits over a minute to post. A manager whose reading of her mailbox was cut short vouches for no list, so it must ask again. Any idle member's answer ends the wait, and so does `team accept`. | A delay, and no wrong answer. The simulation gave 68 s at 20 texts a second, and under 1 s at 5 a second or with an idle member. Real runs gave 100 s twice. |
| When a command makes way for `run`, any other waiting command can take the folder first. Behind 12 or more of them, on a disk that stalled for seconds, `run` started 57 s late. The commands sent and fetched mail meanwhile. | `FAULTS=all cases/load`, seed 1030132, once. A delay, and no wrong answer. |
| A relay's link to a cellmate stayed silent for 70 s after that one's line was no longer throttled, while the link the other way worked. `status --check` warned, rightly, and no mail was late. | `FAULTS=all cases/load`, seed 1010102, once. A silent link is kept for three minutes if its peer shows that it runs. Whether TCP or the relay held it up is not known, so the rig now keeps each relay's sockets when this happens. |
| A roll call of 10,000 real devices slowed to ten answers a second, with a seventh of them missing. | [One run](letters-to-many.md) on four busy cores, with a change that was not kept. Five later runs did not show it. Nor did one after the fixes to acks and lines, with a relay killed: all 10,000 came in 145 s, with the link full throughout. |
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

# Fresh seeds of the storms before 5.0.0

**Problem.** CI runs 60 seeds of each storm, and always the same ones. The release needed 50,000 that nobody had run, with every failure traced.

## What ran

Of 50,000 seeds, 31 failed: 22,000 were of `Random`, 16,000 of `Harsh`, and 1,000 of each of the other twelve. They ran while fixes landed, so no one commit had them all.

| Commit | Seeds | Failed |
| --- | ---: | ---: |
| 5a5de8f3 | 13,850 | 12 |
| 7a51fd21 | 9,150 | 5 |
| abdb51fb | 18,600 | 10 |
| 264e1d68 | 3,250 | 2 |
| b38f03fd, the release's code | 5,150 | 2 |
| b38f03fd, further seeds of every scenario from 43,000,000 | 2,260 | 1 |

Each scenario has its own hundred thousand: `Random` from 41,000,000, and then `Harsh`, `Fickle`, `Erasing`, `Journeys`, `Moving`, `Outages`, `Upgraded`, `Keepers`, `RollCalls`, `Households`, `Watches`, `Musters` and `Office`.
They ran side by side in batches of 50, so each commit had all of them. A seed replays only on its commit: `go test ./internal/testkit/sim -run 'TestHarsh$' -seed N -seeds 1 -story -v`.

One seed took 0.2 s of a core in `RollCalls`, 0.5 in `Random`, 0.6 in `Harsh` and 2.5 in `Journeys`.

## Bugs that are fixed

Each seed but the fourth row's was replayed on the commit that it had failed on, or a near one, with the fix added.

| Seeds | Commit | What went wrong |
| --- | --- | --- |
| Random 41016811, Harsh 41111921 | abdb51fb | [A move dropped the letter with a saved file's key.](bugs/a-move-dropped-a-files-key.md) A restore before the fetch would have lost the file. |
| Harsh 41101204 and 41102695, Random 41002063 | 5a5de8f3 | [No gap was shown behind a message that came again for its files.](bugs/no-gap-behind-a-message-that-came-for-its-files.md) |
| Random 41007009, Moving 41500579 | 7a51fd21, abdb51fb | [A send to many waited for minutes after a break.](bugs/a-list-waited-minutes-after-a-break.md) |
| Harsh 41100880 and 41104155 | 5a5de8f3 | A phone's thief could have his rival letter kept in place of the one with a saved file's key. The second seed has the same failure and a thief, and was not traced further. Both pass at abdb51fb, which has the fix. |
| Harsh 41100235 | 5a5de8f3 | [Mail that was saved past a quota could not move.](bugs/mail-saved-past-a-quota-could-not-move.md) |
| Harsh 41100031 and 41107248 | 5a5de8f3, 7a51fd21 | [A root thief's date made mail `late` that was not.](bugs/a-thiefs-date-made-mail-late-after-a-gap.md) |

## An open bug

In Households 42000131 and 42000845 a new device got a text that had been delivered before it joined. In both the failure is put down to a restored sender, which is among the [known issues](../docs/known-issues.md).
The second seed was only checked to have such a restore.

## Checks that were wrong, and are replaced

| Seeds | The check | Now |
| --- | --- | --- |
| Harsh 41100740, Random 41004120 | It let a message come again for its files only after a restore, and not after a copy of the phone had ended. | A copy's end counts too. So the phone must then also fetch those files. |
| Harsh 41100339 | It took the marks of about a thousand send keys, which leave one in each round trip, for talk without end. | Each new mark earns time once, up to one for each message. |
| Outages 41600233 | It knew a copy's ack only if that very ack was seen. The copy ended first, and its ack of the next letter vouched for the run. | That signed sum counts, for the letter just before. |

## Traced, and left as they are

The checks are unchanged, so other seeds can fail in these ways. None showed a message out of order without a mark, or lost one within the promises.

| Seeds | What happened | Why it stays |
| --- | --- | --- |
| Harsh 41109855 | A restored phone took a repeat behind later mail, with a gap and `order_unknown`. The check wants `late`. | No relay had timed the later letter, so nothing showed which was first. |
| Harsh 41110959 | A new phone took a repeat behind recovered mail, marked `may_repeat` and `order_unknown`. The check wants `late`. | The marks are true. Why its date did not show it as late was not traced. |
| Random 41017819 | The same, marked `late` but not `may_repeat`. | The former phone's ack had reached no relay, which is a [stated limit](../docs/threat-model.md#restores-and-copies). The backup that the new phone recovered from did have the text, so a mark would be possible. |
| Harsh 41107390 | A needless `may_repeat` on a new phone. | A liar showed an ack under the former phone's stolen key. Such an ack must give the mark. |
| Random 41018457 | The same, for a restored sender's keyed message in a camp. | No owner had been asked about the key, and the manual gives the mark then. |
| Random 41012837 | A new phone told a restored sender that it had missed a file. | Its former phone had declined that file. The answer is true. |
| Erasing 41300303 | Erased posts were given up, though their recipient's phone was the same. Their sender was told. | All three home relays' clocks had been wrong. [An erased letter whose date proves too high](erasing-mail-on-its-way.md) cannot be sealed again. |
| Harsh 41112316 | A relay was blamed for calling a roster current, which it did hold. | The check remembered an earlier, unanswered call with the same number. It is a false alarm. |
| Harsh 41105474 | A new phone reported no gap for two minutes. | One owner lied. Another had been copied, and served no mailbox afterwards, which we put down to its lost records. That is two faults in one cell. |
| Harsh 41105672 and 41115775 | A restored or copied phone took under two letters a second, and 46 and 126 were still waiting after two minutes. | It is a delay. In both, one owner lied or was dead, and a second said that its takeover was incomplete. The first also had a root's theft. Which wait sets that pace was not traced. |
| Moving 41500863 | A relay was blamed for ending its custody of a letter too soon. | It had never held that letter, but only the copy that [now goes with a claim](bugs/a-move-dropped-a-files-key.md), which the ledger takes for the letter. It is a false alarm that came with that fix. |
| Random 41020018 | A new phone showed two files of a timed message as lost. | It had recovered the message, fetched the files after a backup, and was then restored. That is a stated limit. |
| Harsh 43100134 | Twelve messages had not arrived after two minutes. | One owner lied, and the other two lost their disks in the same moment, which is beyond the promises. The sender still had the messages. Why the mail did not move again was **not traced**. |

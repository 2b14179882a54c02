# A check of the record, with repeats after restores

This follows [an earlier check](check-of-the-record.md). It was made by someone who wrote none of the code, at 832e7d78, on a very busy machine. A seed fixes the dice but not the timing, so a run does not replay.

## The project's load

`cases/load-and-check-3` ran ten times, with 18,784 messages and 667 faults.

| `FAULTS` | Seeds | Result |
| --- | --- | --- |
| `all` | 77101 to 77105 | Four passed. In 77102 the rig was wrong: `inbox --follow` ended as its folder was wiped, with other words than the rig expects. |
| `ordinary,phones,copies` | 77201 to 77205 | All passed. |

At 93be3169 it also passed on 77501, with the second set, and on 77502, with `all`.

**The losses that it excuses.** 76 saved texts reached no phone, four of them under the line for timed messages. Each was sealed for a phone that was then replaced, and its sender was lost too.
That load never runs `recover`. In the 14 runs below that do, 521 messages would have been lost, and the backups opened every one.
Two saved files also reached no phone (77105). The lost phone had taken their text, so only its own store had their keys. The new phone reported the gap.

**One gap for a lost sender's long text.** This allowance hid no fault. The ten runs used it five times. Each gap was `unsure`. Three were at new phones, where the checker excuses such a gap anyway, and the other two stood where that text was missing.
In a scripted test, a text that never left gave no gap, one that had partly left gave one, and one that a restored sender finished gave none.
The allowance is also too narrow: it misses a long text that is queued behind a hidden message, so seed 77352 failed on a true gap.

## A load with more requests and checks

In `cases/load-and-repeat`, restored folders repeat their scripts' sends, texts are given up, and machines can reboot or have wrong clocks. Its checker also judges each lacking text's gap and its place,
what senders are told of files, timers at the sender, places, replies, searches and unread counts. The first 14 runs had 16,199 messages and 1,700 faults. All had `EARLY=1 COURIERS=3 RATE=8 SECONDS_OF_LOAD=150`, and 6 or 8 devices.

| `FAULTS`, beside `ordinary` | Seeds | What was traced |
| --- | --- | --- |
| `phones,put-back,old-backup` | 77301 to 77303 | **A bug:** [a repeat came with no mark](bugs/short-wake-leaves-no-key-marks.md), at times behind a later order. Most other runs showed it too. |
| the same, and `clocks,reboots` | 77311, 77312 | Nothing else. |
| the same, and `wakes,reboots,metered` | 77321, 77322 | **A bug:** [`recover` left a repeat unmarked](bugs/recover-leaves-a-known-repeat-unmarked.md). |
| `phones,copies,moves,empty-disk,old-disk,reboots,splits` | 77331, 77332 | **A bug:** [a device crashed](bugs/giving-up-twice-crashes-a-device.md). |
| `restore,restore-pair,put-back,old-backup,links,clocks,reboots,wakes` | 77341, 77342 | A folder that was put back, on a thin link, marked two texts needlessly. A row kept `help`, with a doubt. |
| `phones,copies,desks,commands,metered,long` | 77351 to 77353 | One running copy sent what the other had cancelled. |

In three of those runs a saved file reached no phone, because the store that took its text was then lost. The checker still calls these traced cases `BROKEN`, so read its lines before you trust its exit status.
Two more runs followed at beb9fffb: 77402, with `all`, passed. In 77401 `recover` brought an old `help` behind a later `safe`, so the row showed `help` with a doubt, and she was asked again.

## By reading

Two states were inferred and not stored: [a new phone's gap](bugs/late-replacement-is-told-of-no-gap.md), and [the sender of a message that `recover` takes](bugs/recover-repeats-a-former-senders-message.md).
The fix of the first also held after three burns in a row, and after its cell was retired.
A standby's repeat to its own name is shown twice. That is by design, and `devices.md` does not say so.

`cases/calls-at-once` makes calls that contradict each other, on disks that sync slowly. With one `give-up` at a time, seeds 1 to 4 found no fault.

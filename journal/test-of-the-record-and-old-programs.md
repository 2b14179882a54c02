# An independent test of the load's record, and of dropping old programs

## The record under load

All runs are `FAULTS=all cases/load`, on a machine that was far too busy: its load was 30 to 600 on 32 cores. No run was repeated. None lost, repeated or reordered a saved text outside the stated limits.
The checker [was mended](changed-scripts.md#the-loads-checker-follows-erasing) as the runs went, so only the last rows are a fair trial of it.
[A review](changed-scripts.md#a-review-of-those-rules) then took one excuse out again. So 950104, 950107, 950112, 950124 and 950301, which pass below, now fail on an unread count.

| Seed | As it ran | Cause |
| --- | --- | --- |
| 950101, 950102 | failed | The checker's old rules about erasing, and acks held up by a power cut of the cell or by `doctor`. **One marked repeat of 950101 has no cause in the checker:** that phone's acks stood still for 12 s, at a load of 500, and it was then revoked. |
| 950103, 950108 | failed | [A given-up text's file](bugs/a-given-up-texts-file-was-awaited-for-days.md), which took two fixes. |
| 950106 | failed | [A roll call's checks were put off](bugs/an-outage-put-a-roll-calls-checks-off.md). |
| 950104, 950105, 950107, 950109, 950112, 950113 | failed | The checker. Each record passes the mended one. |
| 950301, with `timers` | failed | The new checks themselves. The record passes now. |
| 950111 | passed | |
| 950121 to 950124, and 950126, with all the fixes | passed | |
| 950125, likewise | failed | The checker knew no cause for the true gap of an erased message. The record passes now. |
| Upgrades from 4.0.0: 950201, 950202, 950203 | failed | The first timed out in its set-up. The second upgraded no device under load, and a 4.0.0 `inbox --follow` ended with other words after a wipe. In the third the rig failed. |
| Upgrade 950204 | failed | [An unread count with no message](bugs/an-upgrade-left-an-unread-count-with-no-message.md). |
| Upgrade 950205 | failed | Two files waited for a copy of a phone that had been destroyed, as the manual says. And [one repeat stayed `saved`](bugs/a-delivered-long-text-stayed-saved.md). **So no upgrade under all faults had passed.** [Later ones have](loads-under-all-faults.md). |

The older checker, that of `load-and-check-3`, judged the same records. It knows neither orders, nor texts that are given up or erased, and fails every run for those. Apart from them it found only what is listed here.
Its own rig ran once, as 950401, and failed only on the old rules about erasing. `check/promises.py` is that checker word for word, and the other changes that came with `cases/load` are as strict as before.

`PLANT=1` ran on four records. Each of the 44 faults but the dead relay's was caught in some record, and that check fired on a real desk of 4.0.0. The plants of a missing gap and a missing question went unseen in some records, by both checkers alike.

## Beside 4.0.0

Two runs kept about half of the relays, phones and gates on 4.0.0 throughout, one the other way round, with camps, a carrier, a lender, sticks and bridges. Seeds 950501 and 950502 carried 5,554 messages.
They broke rules only at programs of 4.0.0, where this release has changed: deleting a saved text, `doctor` on a bridge, and a dead relay's verdict.

`load-upgrade-and-compare` found no fault in upgrades from 3.0.0 and 4.0.0. Its variant that restores every phone fails, as it does on 4.0.0, since it counts the doubts and marks of a restore as faults.

## Old folders

Real networks of each release went straight to this one, with saved and queued texts, long texts and files under way. Senders and recipients were then restored, put back or replaced. One of 2.1.0 went by way of 4.0.0.
Every folder and backup opened, and no repeat lacked its mark. With 2.1.0 or earlier, [a sender's backup passed for whole and in order](bugs/an-old-backups-mail-passed-for-whole-and-in-order.md).
A new phone named its gaps after about 62 s, on relays that had just been upgraded. The manual says half a minute.

The changed checks of `TestUpgraded` and of three upgrades are looser, as the new promise is: they accept a marked repeat, and `order_unknown` where they required the true order.
The upgrades drop marked repeats before they check the order, which hid the fault above. A test of its own now covers that.

Seed 880083 of `TestUpgraded` was [a fault of `recover`](bugs/recover-forgot-what-its-backup-had.md).

## The scripts that were deleted

Fifteen of them, drawn at random, were compared with the bodies of their tests. Eleven tests have the script's trigger and its outcome. Four stop a layer short, so those scripts are back, and pass:

| Script | What no Go test that it names reaches |
| --- | --- |
| `bug-order-send-ends-before-its-cancels-have-left` | that `send` stays until the cancels are told |
| `bug-ops-repeated-enrol-with-direct-never-ends-only` | the phone's second `join` |
| `bug-ops-one-unreadable-photo-stops-every-backup` | the `backup` command |
| `bug-team-cut-hides-a-dismissed-managers-removal-until-she-is-back` | anything above the merging of lists |

At that rate about 40 of the other deleted scripts covered something that their tests do not. [A later reading](quick-ci.md#the-cases) restored 15 more.

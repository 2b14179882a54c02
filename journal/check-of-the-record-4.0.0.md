# A check of the record before 4.0.0

This follows [an earlier check](check-of-the-record-with-repeats.md). It was made by a tester that wrote none of the product, on a very busy machine. A seed fixes the dice but not the timing, so a run does not replay.

It found two bugs. [A move hid devices from the desk's lists](bugs/a-move-hides-devices-that-are-behind.md), which is fixed. [On a bridge, `doctor` calls a dead link healthy](bugs/doctor-on-a-bridge-calls-a-dead-link-healthy.md), which is open.
One wrong list is [not traced](#a-member-who-stayed-removed). No saved text was lost, repeated or reordered outside the threat model's stated limits.

## The last runs

The four that are marked ran at 2e5276d1, which has the release's product code. The others ran at 5d585089, which lacks one change of three lines, 8e495e07.
Unless the table names another load, they used an earlier copy of `cases/load-and-check-3`, whose checker excuses less.

| Seed | `FAULTS` | Messages | Its `BROKEN` lines, and their causes |
| --- | --- | ---: | --- |
| 510101 | `all` | 2,370 | Two rows kept `help`, since the `safe` was a replaced phone's. The present checker passes it. |
| 510102 | `all` | 2,488 | A restored phone sent an old `help` behind a later `safe`. The row had `help` with a doubt, and she was asked again. |
| 510103 | `all` | 3,243 | Two files stayed in an emptied folder. A revoked sender had uploaded part of a long text for it, which was never saved. The smaller file is not traced. |
| 510104 | `all` | 2,212 | One such file stayed, and a lost sender had an unsaved long text for that phone. |
| 510105 | `all` | 2,654 | An `unsure` gap. Its sender was wiped on a thin link, a second after it wrote a long text. |
| 510106, at 2e5276d1 | `all` | 3,085 | As 510101, in one row. |
| 510201 | `ordinary,phones,copies` | 1,890 | As 510101. |
| 510202 | the same | 2,840 | None. |
| 510203 | the same | 2,873 | Two running copies answered `help` and `safe`, so the row had `help` with a doubt. **A member stayed `removed`.** |
| 510204 | the same | 2,696 | A file that was fetched after the backup shows as `lost`. The checker took that for a fault of two copies. |
| 510205, at 2e5276d1 | the same | 2,576 | None. |
| 510206, at 2e5276d1 | the same, in `cases/load-and-trace` | 3,180 | None. |
| 510301 | `cases/upgrade-under-load` | 1,540 | None. |
| 510302 | the same, `KILLS=1 BURN=1` | 1,654 | None. |
| 510303, at 2e5276d1 | the same, `KILLS=1` | 1,649 | None. |

In those runs 27 saved texts reached no phone, and so did a few timed ones. Each was sealed for a phone that was then replaced, and its sender was lost or restored too. `load-and-check-3` never runs `recover`.
In the runs that do, the backups opened every such text. One saved file reached no phone (510102): the store that took its text was lost.
The stricter checker also found one unread count that was too high by one, at a device that had lost one message to damage (510103). That is not traced.

### A member who stayed removed

In 510203 a member was removed, and then added again. Her folder was put back to a copy from between the two changes. She got eight posts after that, and her phone sent automatic messages to their posters. The record shows no list in answer, and over two minutes later her phone still showed `removed`, and no doubt. That breaks TEAM-8.
Of the other three managers at her removal, one had been removed and two had new phones. A manager who was appointed later had added her.

Six scripts did not repeat it. They tried a restore and a folder that is put back, an addition by a later manager, and earlier managers who were removed or had new phones. In each, her list was right after the next post.

## A load with camps, bridges and the operator's questions

`cases/load-in-a-camp` adds these to `cases/load-and-repeat`: nearby mail, a carrier, a lender, sticks, bridges under a block, and changes of passphrase that are cut short. Users run `doctor`, and the operator asks who is behind.
Its checker also judges what a backup holds, links to removed relays, a post's counts, `saved` without an uplink, and mail for a revoked phone in a camp.
It judged about 4,500 messages from nearby, 33,000 messages in backups, 660 of the desk's lists and 700 diagnoses. The checks grew during these runs, so the first ones lack some.

| Commit | Seed | `FAULTS`, beside `ordinary` | What was traced |
| --- | --- | --- | --- |
| e9c15817 | 510011 | `camp,carrier,sticks` | Nothing was broken. |
| | 510012 | `passphrases,power,full,restore,commands` | Nothing was broken. |
| | 510013 | `camp,carrier,sticks,phones` | A team's only list was on a restored phone, which waited for `team accept`. One saved file was lost with the store that took its text. |
| | 510014 | `camp,carrier,sticks,restore,put-back,old-backup,reboots` | Only the limits of camps, below. |
| | 510015 | `camp,carrier,lender,sticks,moves,power,full,lapse,passphrases` | Nothing was broken. |
| | 510016 | `camp,carrier,lender,sticks,replace,revoke,copy,clocks,reboots,metered` | One copy sent what the other had cancelled, and both took one nearby text. One saved file was lost with a copy. |
| | 510017 | `bridges,phones,commands,cells` | **The desk's lists.** Five files were unread when their phone was wiped. |
| ecb4b60e | 510018 | `moves,empty-disk,old-disk,phones,desks` | The desk's lists again. |
| | 510019 | `phones,copies,wakes,reboots` | Nothing was broken. |
| | 510020 | `camp,carrier,sticks,copies,restore,cells,long` | One copy sent what the other had cancelled. |
| | 510021 | `bridges,camp,lender,links,splits,restore` | **The doctor.** Every member of a team had been restored, so all posts were refused with `old_list`. |
| | 510022 | `camp,carrier,sticks`, with `UPGRADE=1` | A dismissed manager's removal was in doubt until a manager confirmed it. |
| | 510023 | `camp,carrier,sticks,power,full,damage,restore,passphrases` | Only the limits of camps. |
| | 510024 | `camp,carrier,desks,cells,succession,revoke` | The desk's lists again. Part of a lost sender's long text stayed in a folder. |
| 6dd7d04d | 510025 | `moves,empty-disk,old-disk,phones` | Nothing was broken. |
| | 510028 | `phones,copies,wakes,reboots,old-disk` | A wiped sender's unfinished long text gave a true gap, and part of it stayed. |
| | 510030 | `bridges,moves,lapse,restore,replace,reboots,clocks` | The rig failed at a deal, and was mended. In a second run, a phone with a slow clock that restarted offline queued three texts just after the expiry. |
| | 510031 | `bad-disks,moves,power` | Nothing was broken. |
| | 510032 | `camp,carrier,sticks,lender,copies,restore,wakes,reboots` | The checker had missed a restored lender's uplink, and was mended. |

The stated limits of camps showed often. `delivered` went back to `queued` when the recipient was revoked, nearby mail came again after a restore, and a restored phone sent what had been cancelled without an uplink.
The checker traces those. It still calls most other cases in the table `BROKEN`, so read its lines before you trust its exit status.

## The other loads

| Commit | Seed | Load, and `FAULTS` | Result |
| --- | --- | --- | --- |
| e9c15817 | 510001 | `load-and-check-3`, `all` | `inbox --follow` ended, since the folder's holder did not answer for 15 s. The machine's load average was 400, which is the likely cause. |
| | 510002 | the same, `ordinary,phones,copies` | Passed. |
| | 510003 | `load-and-trace`, `all` | After an enroller was disowned, a sender called a protected conversation unprotected. By the code, it lacked the recipient's new card. |
| | 510004 | `load-and-repeat`, `ordinary,phones,copies,wakes,reboots` | Passed. |
| | 510005 | `upgrade-under-load`, `KILLS=1 BURN=1` | Passed. |
| | 510006 | `load-and-trace`, `ordinary,moves,bad-disks` | Passed. |
| | 510007 | the same, `ordinary,phones`, `UPGRADE=1` | Passed. |
| | 510008 | `load-and-repeat`, `all` | Two false alarms: texts that were given up came `late`, and a text that was deleted before the backup had no gap. |
| 6dd7d04d | 510026 | `load-and-check-3`, `ordinary,phones,copies` | Passed. |
| | 510027 | `load-and-trace`, `all` | Passed. |
| | 510029 | `upgrade-under-load`, `ORDER=any KILLS=1` | Passed. |

## What no load judged

Lying relays, mirrors, the chat page, the phone bindings, invitations, `merge`, quotas, proxies, and anything that takes days.

## The fleet and the cases

The burn storm, the mixed-version window and the freeze each ran at 9615dec7 with seeds 7101 to 7103, on one busy machine and ahead of its other work. Each had 60 relays and 6,000 devices, whose stores were in memory. All nine kept the four promises.

At e9c15817, 588 of 589 scripted cases passed. The other failed at a load average of 466, and passed when it was run again at about 100. At 8e495e07, the new cases and those of teams, roll calls and rollbacks ran again.
Of those 54, two show open bugs, and one timed out in its set-up under load and passed in a second run.

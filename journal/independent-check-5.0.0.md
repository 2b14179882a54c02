# An independent check of 5.0.0

The real programs ran under load and faults, with what is new in 5.0.0 in use together. Whoever wrote the new rig and its checker had written none of the product, and worked from the brief and the manual.

No run lost, repeated or reordered saved mail outside the [stated limits](../docs/threat-model.md#stated-limits), and none broke a promise about rosters. The first pass found one wrong answer, which
[is fixed](bugs/a-row-showed-her-first-devices-older-answer.md). The second had four runs on the release's code, b38f03fd: **two passed, and two failed**, one through the rig and one for a rule of the checker. [Six lesser findings](#findings) remain.

## The promises

"Load" is `cases/load`, and "people" is `cases/load-of-people`.

| Source | Promise | Checked by |
| --- | --- | --- |
| Brief 1 | No roster is taken that the root did not sign, or that is not newer, also across crashes. | both; people also offers old, altered and foreign rosters |
| Brief 2 | Saved mail arrives once, unaltered and in order, though a relay in each cell crashes or is burned. | both, with senders that are destroyed at `saved` and recipients that are off until the end |
| Brief 3 | Each device with a path has a new roster within 60 s, and keeps no link to a burned relay. | both |
| Brief 4 | Nothing is sent under an expired roster. | both; people also starts devices with queued mail under one |
| Devices | The meaning of each state, repeats under a key, cancels, files, gaps, marks, erasure, cursors, drafts, revocations, teams' lists and the desk's verdicts. | load; [the list for 3.0.0](independent-check-3.0.0.md#the-promises-checked) still holds |
| Web app | The four promises hold while it is open, through kills, pauses and power cuts. | both |
| People | Each of her devices gets what was written after it joined, once and in order. A restored one names its gaps. | people |
| | `saved` covers each device that the sender knows. A copy is `delivered` only if that device has it. | people |
| | What she sends shows once on her other devices, and not in their inboxes. | people |
| | A revoked device gets no new mail and sends none, while her others go on. | people |
| Letters to many | A list of 32 names goes up once, and each name keeps promise 2. | people: under 500 bytes a name for a text of 500 |
| A cell is down | Nothing is `saved` for its people. Mail passes between connected devices, and nothing comes twice when it returns or is replaced. Its devices say so within a minute. | people |
| Early letters | A letter that has left in a datagram cannot be cancelled, even after a crash. A cancelled one never arrives. | people: only UDP passes for a while after a start |
| Help | A call is never refused, and reaches every desk, even if her phone is gone. It rings at the first address, and three minutes later at the second. | people |
| | `taken` and `closed` need that dispatcher's touch. A later call reopens it, and so does her revocation. | people |
| Roll calls | `safe` is her own latest word, from a working device, with no doubt and no open call for help. An open call shows as `help` at its desk. At rest everyone is reached, and the table is exact. | people, for the caller's table and its copies; load, for one device each |
| Finder | Five people at most, all true and with a device, or `more`. 50 searches a day for each person, across her devices and the directory's crashes. | people |

## Method

`cases/load` already had web devices. It had no second devices, duty addresses or directory. Its lists were too short to go up once, and its cells were down for 8 s at most, which is before any relay says so.
So `cases/load-of-people` was added, on the same faults. It has three or four cells, and 36 people, of whom eight start with two or three devices. It has two duty addresses with four devices, a directory, five senders
that are destroyed at `saved`, and ten devices that sleep until the end. Two devices run in Chromium, and the owner of each also has a laptop. A cell is down for 74 to 92 s: killed, silent, or with one relay restarted.

`check/brief.py` judges a record of either load by the four promises alone, and shares no rule with the other checkers. `check/people.py` adds the rest.

The checkers were tested with planted faults. The older one caught all 39 that fit the record of 5100101. The new ones caught all 21, over the records of 5100205 and 5100207. One plant was missed at first,
and was caught once it chose a person with one device.

Reading the older checker showed three places where it is loose. After any lapse of a roster, it accepts `expired` from every device for the rest of the run, and likewise `revoked` after a change of enrollers.
Any fault of a device restarts its minute, so a device that is shaken often is hardly timed. The new checker does that too. And neither compares `saved` with the relays' disks: only the destroyed senders test it.
The older checker's changes up to b7f65069 were read too. The weakest new excuse is `left_unwatched`, which takes a timed message's leaving the outbox for its delivery.

## First pass

The machine's load was 50 to 1,450, on 32 cores. No run was repeated.

| Commit | Load, seed | Beside the usual faults | Verdict as it ran | Trace |
| --- | --- | --- | --- | --- |
| 5a5de8f3 | load 5100101 | browsers, wakes | passed | |
| | people 5100201 | no faults | failed | Rig: its measure of a list's bytes included the first cards and keys. |
| | people 5100202 | browsers | failed | **Finding 1.** Rig: a silent cell was still open to machines that were made later. Checker: it asked for the warning after 47 s, and for copies to revoked devices. |
| | people 5100203 | power, lost cells | failed | Finding 1. Checker: `saved` was for her other devices, since the one in the dead cell was revoked. |
| | people 5100204 | browsers, no moves | failed | Finding 1. Rig: a sender that is destroyed wrote to itself. Checker: a note to herself goes to her other devices, in other cells. |
| | people 5100205 | power, succession | failed | Finding 1. A stated limit that the checker lacked: a phone that was restored after an outage had not yet named a gap. |
| 33321c07 | load 5100102 | browsers, wakes, reboots, splits | failed | 43 needless `may_repeat` marks. A web device on a lossy link had one home relay for 7 s after its start. The manual allows that, and the checker knew no such cause. |
| | people 5100206 | browsers, power, lost cells | failed | **Finding 2.** |
| | people 5100207 | browsers, three outages, 27 restores | passed | |
| | people 5100208 | power, twice the pace, no outage | failed | Rig: it revoked a person with all her devices, and still expected mail at her sleeping laptop. |
| dd450f0c | people 5100209 | browsers | did not start | **Finding 3.** |
| | people 5100210 | browsers, power | passed | |
| abdb51fb | people 5100211 | browsers, power, twice the pace, no outage | passed | |
| | load 5100103 | browsers, wakes, timers | passed | |
| | people 5100212 | power, lost cells, succession | failed | Rig: the sleepers woke when every relay of their roster was gone, and it has no mirror. So they had no path, and said so. **Finding 4.** |
| | people 5100213 | five people on 4.0.0 | did not end | Its set-up took 17 minutes, while the machine's disk stalled. |
| 05ff971f | people 5100214 | changes of enroller, no outage | failed | **Finding 5.** Checker: it knew a caller only by her person's name, which a desk lacks while all cards are void. |
| | people 5100215 | five people on 4.0.0, thin links, an old disk | failed | Rig: a copy ceased to be stale between its reading of the heading and of the rows. |
| | people 5100216 | three disownings, no outage | failed | **Finding 6.** |
| d8a66206 | people 5100217 | browsers, power | passed | |

`check/brief.py` passes all three records of `cases/load`. Every failing record of both passes is in `journal/records`, such as [that of 5100205](records/people-5100205.jsonl.xz). `CHECK=FILE cases/load-of-people` judges one again.

| In the 13 whole runs of people with faults, up to 5100216 | Count |
| --- | ---: |
| Messages stored, and arrivals at devices | 63,741 and 84,328 |
| Arrived after the sender's end | 5,460 |
| Arrived while her cell was down (counted in five runs) | 4,216 |
| Arrived while only the sender's datagrams passed | 172 |
| Calls for help; takings; closings | 710; 827; 825 |
| Answers to roll calls; searches | 2,398; 1,108 |
| False rosters, and sends under an expired one, all refused | 377 and 1,371 |
| Burns; cells moved; added; retired; down; lost | 24; 9; 15; 12; 19; 5 |
| Kills; power cuts; short wakes | 463; 266; 449 |
| Restores; revocations; tries to add a device | 140; 109; 83 |
| The slowest roster, where there was a path | 49 s, at an idle device whose cell was down |

## Second pass

Four runs went side by side on b38f03fd, beside a whole CI run, at a machine load of up to 690. The seeds were new, and none was repeated. The rig and the checkers were not changed afterwards.

| Load, seed | Beside the usual faults | Messages; arrivals | Verdict |
| --- | --- | ---: | --- |
| people 5100301 | browsers, power, outages | 4,614; 6,243 | passed |
| people 5100302 | five people on 4.0.0, a lost cell, successions | 4,658; 6,150 | failed, through the rig |
| people 5100303 | power, a disowning, twice the pace, no outage | 4,223; 5,503 | failed one rule, twice |
| load 5100304 | all faults, browsers, wakes | 1,918; 1,808 | passed, by its own checker and by `check/brief.py` |

**5100302.** The rig destroyed cell c50 while a succession was under way, and then asked for the burn from the new root's folder, which did not exist yet. So that cell stayed down to the end.
All 311 cases of mail and rows belong to it, so this run shows nothing about a lost cell's replacement. The rig still has that race, when `lost-cell` and `succession` are given together.

| Rule | Cases | Trace |
| --- | ---: | --- |
| Saved, and never arrived | 6 | The recipient's home is c50, and each sender runs 4.0.0, which cannot pass a cell that is down. |
| One of her devices never got it | 90 | Each device's home is c50. Of the cases, 47 are at restored or newly added devices, which wait for their owners. In the other 43, one end runs 4.0.0. |
| Still undelivered at rest | 206 | Each is for a name in c50. |
| A row lacks her last answer | 9 | The caller's home is c50, and she runs 4.0.0. Each row shows `seen` with the doubt `cell_down`, and not her `safe`. |
| The network did not settle; the rig has failed | 1; 2 | `publish` named c50 as down. The second failure of the rig was an enrolment that gave no pass meanwhile. |

**5100303.** A laptop took `safe` twice although no dispatcher had closed its call. The first came between a disowning and the new `duty`, when she had no duty address. The manual says that `safe` then ends the call, and
the second followed that. The checker lacks this cause. Her row stayed `help` in each table that was read. It belongs with finding 5.

The three runs of people had 154 calls for help, 353 answers to roll calls, 278 searches, 1,094 arrivals while a cell was down, and 47 by datagram. They refused 70 false rosters and 389 sends under an expired one. The slowest roster took 44 s.
Excused were 29 copies whose sender ended too soon, and 24 messages that were lost with c50 and their senders. In 5100304, two messages came `late` and were marked so, and a timed one expired before the rig read it.

**One more run, 5100305,** filled the gap that 5100302 had left. It had the same product code, five people on 4.0.0, and two cells lost in turn, but no succession. One of the product's authors ran it, with the rig and checkers unchanged.
Its 4,689 messages and 6,487 arrivals passed both checkers. They excused 25 messages that were lost with a cell and their senders, 23 copies whose sender ended too soon, and six rows as in finding 7.
A time limit ended the script after it had written its record, which was then judged with `CHECK`.

## Findings

1. **A roll call's row showed her first device's older answer,** with its place, after a later one from her laptop. [Fixed](bugs/a-row-showed-her-first-devices-older-answer.md).
2. **The warning that her cell is down can lapse.** A device believes two relays, and a relay that restarts needs 20 to 30 s to call a cell down again. Two of a device's three had restarted within 4 s, and for 16 s
   its status had no warning. No mail was lost. This is open. The checker counts it as a limit when fewer than two of the device's relays have run for 35 s.
3. **A web device did not join in three minutes.** That run kept no log. In two of the 14 joins that followed, the app said that its download had failed, and offered to try again, which the rig never did.
   The site was on loopback. Another 24 joins, with the browser's network log on, all worked. That log shows `ERR_NETWORK_CHANGED` in the rig's new namespaces, which may be the cause. The rig now tries once more.
4. **A restored sender showed `saved` for 225 s, until the run ended,** for a post whose recipient had all four files. Her cell had moved meanwhile. The sender also had some 50 polls for the stranded sleepers,
   so the polls' share of its link is the likely cause. That is not shown.
5. **A change of enroller can take the help button away.** After a disowning, each call is refused with "use the radio" until `duty` is run again. After a retirement, `duty` at a new desk exits with 1 until `names` has run there,
   and meanwhile that desk's new devices get no button, while `enrol` warns only of their display names. It goes on exiting with 1 for devices that no staff list has. [The steps](../docs/operating.md#changing-enrollers) now name those commands.
6. **After a disowning, a desk can list a call under her device's name,** as from `amina--2`, with its text and state right. That lasted to the end of the run, 70 s, at the second address, which had no other cause to look her up. This is open.
7. **A row stays in doubt if she has deleted the roll call.** When the caller is restored or its cell goes down, her phone no longer repeats its `safe`. The row shows `seen`, which errs the right way.

## What the first pass excused

| Case | Count | The manual's words |
| --- | ---: | --- |
| One of her devices lacks a message that another has. Its sender ended before it knew that device, or before that copy was saved. | 180 | "A sender must run to catch up." It is excused only if the sender had under 20 calm seconds. |
| Saved mail was lost with a whole cell, and its sender was gone. | 476 | "Mail whose sender is gone may be lost." Of these, 426 are of 5100212, where the stranded sleepers could have taken none. |
| Mail came again to a new or restored device, marked `may_repeat`. Those that were traced had passed a cell that was down, or came as the old folder ended. | 73 | "Old mail comes again … if no relay that answers knows of its ack." |
| It came again unmarked, since the old folder was killed as it took it. | 1 | The same. |

The first row deserves a reader's attention: a sender's first `saved` to a person may cover only her first device.

## Not checked

- Relays that lie, and floods. Only the simulation and the audit have those.
- Links under 30 kbit/s, and long round trips: this kernel has no `netem`. The load of people has no damaged or full disks, deletions of mail, or timers.
- A real phone, Safari, Firefox under load, certificates, Web Push, and a web device's backup. The rig calls the page's own interface to the device, and taps nothing after the passphrase.
- Lists of over 44 names, and roll calls of thousands.
- Relays on 4.0.0 beside the new features, and a person with one device on each release. Camps and bridges together with several devices.
- Blocking, requests, reports by radio, `--not-safe-in`, a second directory device, and `sync` under faults.
- Anything that takes over ten minutes, such as a call's hourly repeat.

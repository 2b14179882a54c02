# An independent check of 3.0.0

The real programs ran under faults with the new features in use together. A checker that was written from the manual, and shares no code with the
project's own, judged the record. In 77 runs it found no breach of the four promises outside the [stated limits](../docs/threat-model.md#stated-limits). It found five lesser faults.

## Method

Each run has three cells, a mirror, three gates, twelve bridges on nginx and 38 devices, each in its own network namespace.

| Devices | Their way to the relays |
| --- | --- |
| 7 in town | Direct |
| 7 under a block | Bridges. One was dealt `--only`. |
| Three camps of 4, a lender and a courier | A lent uplink, itself under the block in odd seeds; a courier that changes networks; a stick that is sometimes lost or old |
| 8 that write once | Direct. Each is destroyed when its last message is `saved`. |
| 2 that are off | Direct, once the faults have ended |

For 220 s they write about 16 messages a second, unevenly and in bursts. Meanwhile relays, gates and devices fail. A cell has one failed relay at a time, or loses all three processes,
and a disk goes only while `status` calls the cell safe to burn. The run then comes to rest, with the block still on.

The record has each request and its answer, the event streams, what a reader by cursor got, and the contents of each folder at its end. The checker has 37 rules.
Forty faults were planted in a record, one or more for each rule, and it caught them all.

## Runs

| Commit | Seeds | Remarks |
| --- | --- | --- |
| 08832bb0 | 11–18, 21–34 | The rig's firewall dropped multicast in camps with no uplink, so these do not count for a courier's speed. In 17 and 18, a step of the rig overran the load. |
| 08832bb0 | 41–48 | |
| bbf40586 | 51–64 | |
| b78b944a | 71–86 | More restores and replacements |
| 29906711 | 102, 103, 105, 111–118 | The last eight asked for 40 messages a second. |
| 45808a97 | 121–123, 125–127 | |

| Traffic | Count |
| --- | ---: |
| Messages stored, and arrivals | 360,067 and 355,267 |
| Long texts, messages with files, timed messages | 38,628, 24,827 and 20,145 |
| Copies of team posts | 38,455 |
| Sent while protected | 210,879 |
| Saved by a bridge, and by a lender | 89,330 and 43,357 |
| Came from nearby, and went in a pouch | 56,780 and 42,087 |
| Saved, and arrived after the sender's end | 7,249 |
| Roll calls, and their answers | 460 and 9,905 |
| Sends under an expired roster, all refused | 11,892 |

A stored message that did not arrive was cancelled, was still queued when its sender was destroyed, or is [excused below](#what-was-excused).

| Faults | Count |
| --- | ---: |
| Relays killed, stopped, paused or cut off; whole cells killed | 2,650; 276 |
| Relays given an old or an empty disk | 193 |
| Burns; whole cells replaced; cells added or retired | 214; 72; 76 |
| Successions; rosters left to expire | 53; 23 |
| Gates killed, stopped, paused or cut off; given an old or an empty disk | 429; 211 |
| Bridges that failed or were retired; sticks lost or old | 183; 131 |
| Devices killed, stopped, paused or cut off | 2,576 |
| Devices restored; put back without `restore`; replaced | 574; 307; 269 |

| Worst time | Direct | By a bridge | By a lender | Nearby |
| --- | ---: | ---: | ---: | ---: |
| To a new roster, while the device and its lender were undisturbed | 5 s | 27 s | 18 s | |
| For mail between devices that were never disturbed | 13 s | 25 s | 44 s | 5 s |

Six later runs at 4fa49d20 (seeds 131, 133–135, 137 and 138) broke no rule, and are in none of this page's counts. At that commit a device was also killed 139 times as it read and deleted
in 20 damaged stores on a full disk. Each ended with the same mail as a copy that had room and no kills. How many kills fell within a repair is unknown. A first try
of that test timed out on an overloaded machine, and was not traced.

## Findings

These were open at 45808a97.

1. **A roll call's row can show an older answer** (seed 33). Someone calls for help just after a reboot, is restored, and calls again from another place, while the caller is off.
   The row shows the first place, with no doubt. An answer without the relays' time is dated by its arrival, and so sorts last. A script repeats that. The seed had two answers of `safe`, and its cause is inferred.
2. **A gap can go unreported in a camp** (seed 45, and by a script). A text is delivered nearby. Its recipient is restored, and its sender replaced, before either has a link.
   That name writes again, and no gap is reported, though the threat model promises an `unsure` one.
3. **A swap just after the uplink has gone says `online`.** It packs no pouch, as a script shows. Swaps in the runs took up to 86 s.
4. **A file stayed `pending` for 250 s, until the run ended** (seed 34). Its phone had been put back, and the lost copy had fetched the file, so it should have shown as `lost`. This was not traced.
5. **The doubt `order_unknown` can stay** (seed 79). A new phone answered `help` at once, after the old one's `safe`. The row rightly shows `help`, but she was not asked again. The checker only notes this.

## What was excused

| Case | Count |
| --- | ---: |
| Saved mail was lost, because it was sealed to a phone that was replaced, and its sender was destroyed too | 239 |
| Of those, the replacement had not yet reported a gap, for which it has a day | 174 |
| Mail came again under its id to a restored or new phone, whose predecessor had had under 20 s of good links since, or still awaited a file | 335 |
| Mail was marked `late` after a restore or a replacement | 26 |
| A restored phone lacked a file, and showed it as lost or reported the gap | 24 |
| A timed message was never read, and its disturbed recipient had a position that nobody saw | 3 |
| A pair was unprotected after three minutes. A lost ask is repeated only after ten. | 28 |

Four rules were widened after they had failed, each by the manual: for those unprotected pairs, a file whose message is in a gap, a repeat marked `late`, and a roll call that a lost phone had closed or both ends had lost.

## The promises checked

- **Rosters:** none that is foreign or older is taken; a new one comes within 60 s; no link stays to a removed relay; nothing is sent after expiry.
- **Mail:** once, in order and unaltered; the meaning of each state; repeats under a key; cancelling; positions and cursors; gaps; files; the erasure of timed messages.
- **Teams and roll calls:** a post's recipients; lists that converge; true rows, and an exact table at rest.
- **Ways:** mail moves by each; `--only` sends no packet to a relay; nothing is `saved` with no link; no text waits over three whole trips of a courier, which is looser than the manual.
- **Others:** pairs become protected; no body lies in clear at a relay or a gate, on a stick or in a log; no program dies; every cell ends safe to burn.

## Not checked

- Relays, gates or members that lie, and whether a recording can be opened.
- Thin, lossy or long links. A few devices had 500 kbit/s, and none had less.
- Power cuts: the disks were in memory, so a kill lost no unsynced write. Wrong clocks, reboots, quotas and overload.
- Full or damaged disks, but for one side test: with each of twelve sectors zeroed on a full disk, a device could still delete.
- Two running copies of a device, revoking without replacing, wiping, invitations and changing enrollers.
- A lender's cap, bridge links, unsent messages, the chat page, the library, upgrades, and anything that takes over five minutes.

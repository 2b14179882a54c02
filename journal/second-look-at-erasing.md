# A second look at erasing, timers and photos

This was an independent test of [erasing mail on its way](erasing-mail-on-its-way.md), [one timer](one-timer.md), [started sends](unsent-messages.md) and [places in photos](places-in-photos.md).

## Found and fixed

Each has a test that failed before its fix.

| Fault | Fix |
| --- | --- |
| `timer bilall --set 1h`, and `timer north` for a team, printed "New messages disappear" and exited with 0. The real conversation had no timer. | The command looks a new name up. Every interface refuses a team's name in a person's place. |
| With no daemon, `timer --set` could end before its notice left. The other end then kept its replies. That also hung a test under load. | It waits until the notices are saved, as a team's change does, and exits with 4 otherwise. |
| `timer --off` did nothing on a phone that had not heard of the timer, and said "New messages stay". They were erased at the other end. | It always sends the setting. |
| A phone with no timer at all was never told of it, however much it wrote: one restored from an earlier backup, or a team's new member. | Whoever writes without it is told. |
| A backlog that was written under an older setting earned a notice for each message: 21 for 20. | The same notice is not queued twice. The first try sent none while any mail was owed, and so left a new phone untold. |
| A timer that 4.0.0 had stored was shown as covering both ways, but replies stayed on both phones until its owner wrote. | The upgrade gives it a time, from which it covers replies. |
| BigTIFF, QuickTime with no `ftyp`, WebM and Matroska kept their place. `ffmpeg` copies a phone's place into the last two. | They are stripped. |
| A video as a message's body kept its place, where a photo is refused. | It is refused too. |
| On a full disk, deleting 300 saved texts of 3,900 bytes failed, and erased none. Each letter's row held the salt, so it was written again, and 256 of them outgrew the reserve. | A new letter's row has no salt, since the listed row has it. A row of 4.0.0 is written again only if there is room. Otherwise its salt stays until the ack, and the text still goes. |
| A restored sender gave an erased text up again under a new id, and its recipient got a second gap behind later mail. | The notice's salt comes from the text's id, under the device's key. |
| A phone that had kept such a notice under 4.0.0 put its gap behind all later mail, after the upgrade. | The gap takes the notice's place. |
| An erased message whose file was still to come said "erased here; erased here". | Said once. This one was seen in the storm's output, and has no test. |

## Tried, and sound

- `TestErasing` now also has liars, pauses, wrong clocks, renewals, couriers and sticks. It passed 1,000 fresh seeds so, and 1,500 as it was.
- On real programs: timed posts with a file and with a long text, to a phone that was off and to a replaced one; a backup made between the erasure and the ack; recipients on 4.0.0; and the upgrade of a folder with a waiting timed post.
- Started texts and posts kept their order over five stops and kills, with short commands between them.
- 50 files from ImageMagick, libheif and `ffmpeg`, most given a place by `exiftool`. All that the manual lists lost it, and decoded to the same pixels. A blanked XMP packet makes ImageMagick warn. A JPEG with stray bytes between its parts is refused, though viewers show it.
- A million inputs from fuzzing those files gave no panic, no place and no large allocation.
- A list of 1,000 copies was deleted, and expired, on a full disk. A timer that was set offline by a clock 50 years fast was shared.
- Repeats under an `--id` of an erased post, list and text never said `delivered` of a copy that was given up, even once its row was deleted.

## Left as they are

| What | Why |
| --- | --- |
| If the erased text was the last one saved for a lost phone, the new phone reports its gap twice: in its place, and 30 s later as stranded mail. | Owners hide stranded mail only on a notice that lies in the old queue, so that a thief cannot hide a gap. Both reports are true. |
| `cancel --give-up` refuses an erased message that awaits word of a cancel after a restore. | Read, not run. It goes as soon as one home relay answers. |
| A GIF, a JPEG 2000 and a Photoshop file keep their place. | The manual lists what is covered, and phones write none of those. |

## The checks that those changes altered

None of them adds an allowance to the simulation's checker. `TestErasing` has its own model, which says little of a restored end: only that every copy ends. Scripted tests and a run of real programs cover that.

| Check | Verdict |
| --- | --- |
| The tests of `delete` for a saved text, post and list, and the page's | They required the refusal that was the bug. Each now requires that the text is gone and its copy still waits. The refusal that remains has a test of its own. As strict. |
| The timer that outlasts its conversation; the fast clock that is reset | The first is turned round by the rule, and the second no longer expects to fail. As strict. |
| `TestARestoredSenderThatHearsNothingOfCancelsHoldsItsQueue` | It requires the wait, its reason, and that the cancelled order never comes. Stricter. |
| `cases/lib/check/erasing.py` | Read. An abandoned text needs both an erasure and a recipient that was replaced, restored or damaged. It accepts a gap from that sender in any place, which `TestErasing` holds tighter. |

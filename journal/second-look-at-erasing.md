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
| An erased message whose file was still to come said "erased here; erased here". | Said once. This one was seen in the storm's output, and has no test. |

## Tried, and sound

- `TestErasing` now also has liars, pauses, wrong clocks, renewals, couriers and sticks. It passed 1,000 fresh seeds so, and 1,500 as it was.
- On real programs: timed posts with a file and with a long text, to a phone that was off and to a replaced one; a backup made between the erasure and the ack; recipients on 4.0.0; and the upgrade of a folder with a waiting timed post.
- Started texts and posts kept their order over five stops and kills, with short commands between them.
- 50 files from ImageMagick, libheif and `ffmpeg`, most given a place by `exiftool`. All that the manual lists lost it, and decoded to the same pixels. A blanked XMP packet makes ImageMagick warn. A JPEG with stray bytes between its parts is refused, though viewers show it.

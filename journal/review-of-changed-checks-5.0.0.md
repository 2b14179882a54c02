# The checks that changed since 4.0.0

A second reader held each loosened rule against the manual, and judged eight kept records of loads before and after. Only 960122 has a new failure.

| Change | What it accepts | Verdict |
| --- | --- | --- |
| 9e2a98dc | A saved file is lost with the phone that took its text (960122). | **Stated nowhere, so it is removed.** The threat model says that a backup saves such mail, and here `recover` ran and found nothing amiss. The clause also passed under `STRICT=1`, and printed no limit. The product is at fault, and that is [fixed](bugs/a-texts-ack-deleted-its-files-key.md). |
| 9e2a98dc | An order's file falls in a restored phone's gap (960121). | Stated. It now also needs the restored folder to lack the text, and a living sender to show the file as `lost`. |
| 9e2a98dc | A second copy sends what the first has cancelled. | Stated for every network, and kept. The record cannot show whether the first relay to answer knew of the cancel. |
| 9e2a98dc | A post outlives an ack that is only on a stick. | Its sender cannot know of that ack. It is for the sleeper alone, and kept. |
| 6459b8c1 | Mail comes again after a disowning. | The threat model's lost ack, within 1.5 s, and kept. |
| 65effdf7 | A send that never left gives an order no place. | Too wide, since it did not ask that the store was lost. It now does. |
| 136b7ae1 | The start of a long text stays, with no gap. | Each part still needs a lost folder with such a text. Kept. |
| 136b7ae1 | A courier runs the release that it was started with. | True of the rig, and kept. |
| 4a8db620 | `recover` marks a given-up text `order_unknown`. | A doubt that the protocol allows. The text must now have been given up before it came. |
| 5f7802a9 | Old letters get a second each, where 523 had 240 s. | A true loosening, and named as an open bug. It is narrowed to 0.75 s. |

For the last, six seeds took 213 to 390 s at 0947d683, and three of them missed the 240 s. They now take 293 to 354 s, and all miss it.
So the bug is old, but the mean has gone from 0.54 to 0.58 s a letter, and the test's own seed from 213 to 293 s. The worst is 0.69 s a letter then, and 0.64 s now.

## The lab's checker did not see a restore's gaps

`restore` with seed 995883 failed with four repeats. Each was taken within 0.1 s of its phone's going offline, and came again after a restore, as the manual allows.
The checker took a read at a higher position for proof that the restored folder had all before it. But a restored device's positions jump.
So it counted all that the lost folder had read as kept, and **rule 13 judged almost nothing**: none of that run's 924 missing messages, and 6 of 244 in `random` 982403.

A read beyond the jump now proves nothing. Both runs pass, with every gap reported. `TestRestoredDevices` has three more stories, and two of them failed before.

## The relay's new store under faults

These ran on the real programs of 7de30e7b, with fresh seeds, on a busy machine.

| Run | Result |
| --- | --- |
| `bad-disks` twice, `random` and `restore` three times each, `cell-outage`, `burn-in-turn`, `away-and-back` | No promise was broken. One `restore` passes only with the mended checker. |
| `cases/load` with `UPGRADE_FROM` 4.0.0, seed 970311 | Every relay was upgraded, among power cuts and full disks, and no message was lost. **It failed** on one file that was still `pending`. |
| The same with `FAULTS=ordinary,disks,bad-disks`, seed 970312 | Nothing was broken, in 3,016 messages. |

That file's text was given up when both phones ran 4.0.0, which has [that bug](bugs/a-given-up-texts-file-was-awaited-for-days.md). The recipient was upgraded 26 s later, and went on waiting.
We take it that 4.0.0 had used up the sender's notice, though the record does not show notices. The checker was given no excuse for it, so such a load can fail again.

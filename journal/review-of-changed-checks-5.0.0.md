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

## From eea79241 to 5a5de8f3

A second reader went through every removed line of the tests and the checkers, and compared the names of the tests at both ends. These had lost strictness, and have it back.

| Check | What it let through | Now |
| --- | --- | --- |
| `TestARestoredPhoneWaitsForTheFileOfASenderThatIsAway`, `TestAJumpOfTheClockEndsNoWaitForAFile`, `TestNewOwnersThatLackASavedFileDoNotMakeItLost` | Everything. 07e30523 wrote new tests over their file, and did not mention them. | They are back unchanged in `awaited_files_test.go`, and pass. |
| `name_textless` | A saved long text that no folder had ever shown, if `recover` brought its message without it. The rule's comment said that some folder must have had it, and the code did not ask. | Its name must have shown the text whole. A planted fault shows it: the old rule missed that, and the new one catches it. |
| `came_for_files` | Any marked message with a file, out of order, even if no lost store had taken it. A folder that was later destroyed needed no gap. | It needs that earlier arrival, and the gap in any listing after it. Only a wipe, damage or a timer can hide the first. |
| `showsText` | At a restart, a long text could vanish from any acknowledged entry that was marked `may_repeat`. | `isStillShown` allows that only where the entry came without it. |
| `TestProtectionIsUnknownWhileNoRelayAnswers` | It had stopped replacing the phone, since the device sometimes knew the new key early. | It replaces it again, while the device is unplugged. |

That early word was right. The test waited for a grant, which follows the first of its two texts, and could close the old phone before the second was acknowledged.
The owners then show the new card to the sender of that letter. In 14 runs with nothing undelivered, no device had learnt of the key after 5 to 20 s. In two with one text undelivered, both knew at once.
The helper now waits for both deliveries, so `TestOpeningAProtectedConversationLooksForANewKey` can no longer pass without the page's own look.

| Kept | Why |
| --- | --- |
| `had_no_cell` | It needs one blackout of her only home cell, from before the text came until the folder's end. |
| `cameForFiles` | It needs an acknowledged letter, a file still open or on an honest relay at the restore, both marks and a gap. |
| `couldReopen` | It adds a failure, and excuses nothing that failed before. |
| 3842a54b | All three are stricter. The scan's test fails when the wait for its reader is taken out. |
| `TestPeopleComeAndGoAsTheExportSays` | It requires the same two names, in sorted order. One of them is drawn at random. |
| `hrsync`'s plans | A new surname now needs `--renamed`, and the cases follow that. |
| `TestJoiningByALink`, `TestAPassphraseThatCannotBeCheckedIsNotCalledWrong` | The first asserts the same. The second opens a new tab where it reloaded, and must still unlock. |
| `TestARestoredRecipientSaysWhichPhotoItMissed`, and the two tests of dead copies | The first's assertion stands in its successor. The others now require the file. |
| `TestARestoredSenderThatHearsNothingOfCancelsHoldsItsQueue` | It has 15 s at five phases, where it had over 41 s at one. |
| `TestOldLettersArriveThroughALongPush` | It has 240 s, where it had 0.75 s for each of over 500 letters. |
| `TestAPhoneOnTheThinnestLinkGetsItsMailAndKeepsItsLinks` | A start now shakes hands with two relays, by design, and the limit fell from 22 to 20 s. |
| `isKept` in `Watches` | A seat may show a later text only if a restore has taken it from the device that wrote it. |

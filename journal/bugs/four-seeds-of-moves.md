# Four failing seeds of moves

**Found by** the simulation, on fresh seeds. We replayed each at its own commit.

| Seed | Cause | Fix | Scripted test |
| --- | --- | --- | --- |
| `Moving` 61000146 at f81e3639: a cell is never called safe | A relay lost its store. It could call that made good only if it knew that an earlier burn was mended. The two others that knew had been burned since, and a burned relay had no say. | Two such relays are believed for this one purpose, when they hand over. The verdict already rests on their word that they have. The seed then passes. | `TestALostStoreIsMadeGoodThoughAllWhoSawAnEarlierBurnMendedHaveLeft` |
| `Random` 620081 at faab6ba6: a sender never sees `delivered` | It had a good card. Receipts for the old phone's letter marked the message as saved before it was sealed for the new one. A claim was then signed for no key, and refused for ever. | 8afb51f0, the next commit, forgets those receipts. The seed passes there. | `TestReceiptsForOneSealingDoNotCountForTheNext` |
| `Moving` 61000374 at f81e3639: a file is on no honest disk | The storm's. It turns one relay of each cell hostile as it begins. Setting up had taken 45 s, in which a cell had lost a disk, so that cell had two faults. No verdict was wrong. | It spares a cell that has lost a disk and is not yet called safe. The seed then passes. | `TestNeitherCellOfAMoveIsSafeWhileALostDiskLeavesAFileWithOneCopyInEach` |
| `Harsh` 7400018 at 9a36ad60: a cell is called safe without a file | The storm's. The file's two holders could not read it, and said so. The storm mended their disks, and in the same instant wrote off every loss, theirs too. A write-off gives up just such mail. | Its operator waits for files that only failed for a while. The seed then passes. | `TestANewCellIsNotSafeWhileItsFileCannotBeReadInTheOldOne` |

The last two tests passed before any change, since the product was right. The first fix costs a row for each such word.

## A later one: `Harsh` 5930103 at 6d94f8ed

The only cell has a relay that withholds, and another whose folder was copied, so that its store counts as lost. A cell is then added. Only one relay can vouch for who is revoked, and the new cell rightly saves nothing.
That is two bad relays in a cell, for which `status` asks for `republish --last-desk`. The storm's operator runs it only if status names every cell. We did not check whether the real desk allows that flag before the withholder is burned. The storm is unchanged, so such a seed can fail again.

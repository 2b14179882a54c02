# Review of the checks that changed for 4.0.0

An independent review of every test, check, script and promise that changed between 832e7d78 and f68f0da5.
A verdict comes from reading, unless it names a run or a planted fault.

## Weaker, and tightened again

| Check | What had come to pass | Now |
| --- | --- | --- |
| The simulation's check of order | In a camp, a text that was given up could come `late`, though the relays had all of it. The manual says that its recipient then waits. | The excuse is gone, and [the bug](bugs/a-text-given-up-is-overtaken-in-a-camp.md) has its own page and test. |
| `leavesFileToCopy` | It excused any answer that reached no disk, even the living device's own. | Only a copy's. `Harsh` 41000716 still passes at its commit, and `TestOnlyACopysLostAnswerExcusesAnUndeliveredFile` shows where the excuse ends. |
| `TestALongLinkThatLosesThreeDatagramsGetsTheRosterInAMinute` | All 200 seeds, which take over two minutes, went under the tag `long`. CI had played the first 16. | It plays those again. Without the fix, the last of them fails. |
| `TestAFlippedBitCostsNothingAndIsReported` | It rightly leaves out an empty file. But it had always tried just one bulk file, at times a second copy that nothing reads. | It tries each. A planted fault in mending failed 17 runs of 20, and now fails all. |
| `TestANewPhoneSoonHearsOfStrandedMailThatItsOwnersGetLate` | Its limit rose from two minutes to three. | Two. |
| `TestARemovalThatMayHaveBeenUndoneIsNotSure`, deleted | It was wrong: a removal wins over an addition that had not seen it. But nothing played its case any more. | `TestALateRemovalCountsThoughAnotherOfThatPersonWasUndone` requires the same end with and without a cut. |
| `calls-at-once` | It gave a text up only once, after that crash was mended, and took a cancelled message with no position. | Neither. Seeds 1 and 2 pass. |
| `repeating_check.py` | `may_repeat`, or mail to one's own name, excused a wrong order even at a first arrival. | Only for a repeat. Seed 77301 passes. With two of its messages swapped, only the new check fails. |
| `TestAnEmptyStoreDoesNotSpeakForWhatItsCellWasGiven` | It no longer required that one honest keeper is enough, nor the exact count of cards. | It requires both. |
| The test of an answer with a wrong day | Nothing tried the end of the roster's life. | It does. A bound of no days, of 30 or none at all fails it, and so does keeping an old answer. |

## Weaker, and rightly so

Each planted fault failed as many seeds of `Random` or `Harsh` under the new check as under the old.

| Check | Why | The planted fault |
| --- | --- | --- |
| `isGreetedBy`, `countGreetings` | The manual marks mail until two home relays have answered. Another cell's liar, or a link that was given up, is no such answer. | Mail is marked until three have. |
| `gaveUpFile`, `owesFiles` | Relays delete a file that the lost phone fetched, so a recovery must show it as `lost`. | A recovery shows every file so. One that leaves such a file `pending` fails its scripted test. |
| `emptiedOf` | A letter's key is erased when it is stored, and not when it is shown. | The emptied folder loses its unused keys. |
| `hasWaitedForTheSilent` | A sender cannot tell a liar's receipt from a true one. The 40 s stay. | It waits 20 s, or not at all. |
| `Harsh`'s operator | She also republishes whenever `status` warns of every cell, as it tells her to. That made no difference in 150 seeds. | A lost store is not filled from another cell. |
| A repeat behind recovered mail | A former phone has had it, and it must bear both marks. `checkOnceByName` still says whether it may come at all. | None. |
| `leavesFileToCopy`, after a whole cell is lost | That is beyond the promises. The answer must still be a copy's, and the message stays `saved`. | None. |
| `camping_check.py` | `recover` may repeat, with no mark, what a lost phone took while it was cut off. That is a stated limit. It also allows the last limit below. | None. |

## As strict, or stricter

| Check | Verdict |
| --- | --- |
| The other tests of cuts | Stricter. Five planted faults each fail one or two: a seen change counts again, a forgotten one is sure, and an undoing, a display name or a crossed addition is dropped. |
| `TestAnOutageDoesNotCountAsTheOwnersSilence` | As strict. An earlier question had set off the outage too soon. It fails if a held letter is taken while no owner is in reach. |
| The tests of `merge` | As strict. They spare only the body of a text that was never saved. They fail without the check of files, either check of whose store it is, or the refusal of files beside another's. |
| `bug-roster-short-wakes-on-a-thin-link-never-connect-again` | Stricter: two wakes, where it allowed ten. |
| `TestKnownADeviceThatKeepsRestartingOnAThinLinkGetsTheRosterInAMinute` | It is again what it was at 832e7d78, since its fix was undone. |
| The expected failure for a phone that starts after a move | It forged the owners' pages, so no relay's fix could pass it. Its successor has real burns and the same limits, and fails without the fix. |
| `TestAKeyThatItsSenderHasForgottenServesAgain`, replaced | It required a second message on the word of a wrong clock. Its successor lets the half year pass, and forbids that. |
| The test of hints and questions | It fails if they share a ration. |
| The other expected failures that now pass, the tests of restored members, roll calls and key marks, and the check of garbled letters | The same or stricter. |
| The rigs of the inbox, the outbox, the formats and the bridges' web servers | As strict. They follow new hooks, or bind to one address. |

## Two later verdicts

A second independent review read these two.

| Check | Verdict |
| --- | --- |
| Seed 40 of `Keepers`, which 2e5276d1 expects to fail | Allowed as the mark of [an open bug](bugs/rosters-of-one-date.md) whose fix was tried and failed. It is no fix. The seed, the storm and the three minutes are the same, and the suite fails if the seed passes. A run signs rosters at 2.0 and 2.94 s, and then waits in vain. Two things are weaker: the seed's later rounds are not played, and any other cause of that time-out would match the expected text. |
| `walk-in-a-camp`, which allows an `unsure` gap from a restored phone's own name | Right. It was in the case from its first commit, and matters only for the fault `change`. When such a phone writes to itself, both ends have broken off, so `suspectGap` may say that there may be a gap, as `devices.md` allows. A sure gap, a gap from another name, and a missing, repeated or reordered message still fail. It is a little wider than it need be, since it does not require that the phone wrote to itself. |

## Promises that were narrowed

The manual gained these limits after checks had found them. None is a known issue.

| Page | Limit |
| --- | --- |
| `devices.md` | A restored device's repeat to its own name arrives as a new message. That is by design, so that the device holds nothing by which to test a guess at a deleted text. |
| `camps.md` | Mail that was read nearby can come again with no mark, while its sender or a relay runs 3.0.0. |
| `teams.md` | A device reads its waiting mail for up to a minute before it judges a removal, and not always to the end. |
| `threat-model.md` | A second copy that runs can send what the first has cancelled. |

# Tests that failed by chance

**Found by** CI, and by [running the scripted tests on other seeds](../seeded-tests.md).

| Id | Test | Cause | Fix, and evidence |
| --- | --- | --- | --- |
| K61 | `TestAnUpgradeFindsMailWhereverAnOlderReleaseKeptIt` | Two relays can deliver all the mail while the third still converts its store. | It waits until all three answer (2e1c6dd8). |
| K62 | `TestMailCrossesSoonAfterALinkReturns` | A connection that resumed only downwards kept the lead. | 38f5436f knocks again. We did not trace it anew: seeds 501 to 560 pass, where 3 of 12 failed. |
| K63 | `TestAnOverloadedCellRationsChunksAndSaysWhenToReturn` | We replayed seed 608 before 584fc081. Requests had waited 1.9 s for the disks, and the line then emptied at once. Half a second later the relay ceased to count as overloaded, and passed 399 frames while its disk was still behind. | 8a9d9381 rations while the disk is behind. That change alone makes the seed pass at the old commit. With a sound disk [the fault remains](a-relay-without-a-line-does-not-ration.md). |
| K64 | `TestAFloodedCellKeepsItsRateAndServesQuietSenders` | Seed 106 at b16613c6 was [wasted offers](flooded-cell-missed-its-time.md). | Fixed in 3745882a. Another cause is below. |
| K65 | `TestAWithholderCostsNoRoundTripWhileDisksStall` | A relay whose disk stalled dropped copies. | A few copies now pass a pressed window. Seeds 7001 to 7100 pass at 71fd767b. Not traced anew. |
| K67 | The desk's `TestScripts` | `seized.txtar` wanted a loss named within the 2 s of `publish --wait`, which needs the dials to have failed by then. With every short limit in the scripts cut to 1 ms, only that line failed. | It asks `status`, which waits for the dials. |
| K67 | `TestASeizedFolderGivesAwayNothingDeletedOrExpired` | One limit of 5 minutes covered 150 sends. Under the race detector on two busy cores they took up to 116 s. | The limit starts again with each send. |
| K67 | `TestSharesMakeOneRunThoughTheirMachinesLosePower` | Not found. One run of six took two minutes longer than the rest, which is how long a share without devices waits if it has seen none. | None. |

We ran K67's three together under the race detector on two cores. The lab's test passed six times, and the folder's five. Four rounds of the scripts reported no failure, but had not ended after 15 minutes.
We saw no hang in their stacks in a later run. All 47 scripts started their networks before any ran, which is 282 relays at once, so each now starts its own when its turn comes. We measured no gain in time from that.
So these causes are possible, and not proved to be those of the failures seen.

## K64: a flood that crowded through one relay

Of seeds 2 to 61, seed 37 failed at f81e3639, with 10 of 6,000 texts left at 35 s. One relay had become the entry of 54% of the mail, and we first blamed that. Two attempts to script it failed.

**Cause.** We counted each relay's frames by kind. The 6,000 texts took 13,300 acks, and 22,700 were passed on. A relay that is behind with its cellmates' links takes their acks for missing, and sends a notice for
nearly every letter. The [earlier fix](flooded-cell-missed-its-time.md) rationed notices once the device repeated an answer. But a device's link is read sooner, so its answer was the news and the cellmate's the repeat.

**Fix.** A repeat from a cellmate rations the notices too. Each device keeps its own ration, so a liar's replays cannot stop them. Seed 37 and five others now take 27.6 to 30.3 s, and seeds 2 to 61 pass.
The test is unchanged. `TestAStandbyThatReadsItsCellmatesLateSendsFewNotices` shows the cause by itself.

**It came back.** At e2d04a28, 21 of seeds 1 to 60 failed, and took up to 51 s. Two later changes had added work.

| Cause | Fix |
| --- | --- |
| After 30 s every recipient sent its key marks as fast as they were confirmed, and acks wait in no line. | Marks rest for 16 times as long as their last batch was held up. |
| One relay was now the entry of two thirds of the mail, and alone had a line. Its cellmates did not count as overloaded, so each repeated every answer to it. | An entry that reports a line gets each answer once: `TestAnEntryRelayThatHasALineIsSentEachAnswerOnce`. |
| In seed 42, forty busy senders joined one line at once. Each had a head start, so the quiet one waited 1.2 s. | A sender with more than four requests waiting has a shorter head start than others. |

The first two fixes gave 25 to 31.1 s for the flood of one cell. With the third, seeds 1 to 60 pass.

That tipped `TestAnOverloadedCellRationsChunksAndSaysWhenToReturn`: a film's sender wasted 1.5 MB. A device heeds a wait only from two relays, so it sent a second full window to the first, which refused part of it.
A relay now lets the debt reach two windows, 4 s, before it refuses chunks. Seeds 1 to 24 pass.

## Later failures

**K67, seen again.** `TestASeizedFolderGivesAwayNothingDeletedOrExpired` failed under the race detector, at the first call after its own examination of the folders.
The timer that turns a hang into a failure had run through that work. It now rests meanwhile, and the race stage runs five packages at a time.

**A port at every address.** `TestThePrintedConfigurationsWork` failed once on a busy machine, since nginx found its port in use. The test reserves a port at 127.0.0.1, but the printed configuration
asks for it at every address. A listener on that port at 127.0.0.2 gives the same failure. The test now binds both servers to 127.0.0.1, passes beside such a listener, and asserts what it did before.

**A row that became a draft.** `TestFilesPastTheLimitsAreRefusedBeforeTheSend` failed once under the race detector. It found a conversation's row by its last message, which shows only until the attached files are stored as a draft.
So it passed only while the message came first. It now finds the row by its name, and asserts the same about the focus.

# Review of the remaining changed checks

An independent review of what [the authors' list](changed-scripts.md) had left unchecked, and of every test, check or script that changed between 855da539 and 1120191b.
A verdict comes from reading, unless it names a run or a planted fault.

## Weaker, and tightened again

| Check | What had come to pass | Now |
| --- | --- | --- |
| `TestAStandbyThatReadsItsCellmatesLateSendsFewNotices` | Its limit rose from 1.5 to 2 acks for each text, with no reason given. The old one was wrong: the commit that set it fails 11 of 60 seeds, with up to 1.62. | 1.75. The same seeds take 1.39 to 1.61. With the fault planted, 24 seeds take 2.59 to 3.44. |
| The simulation's excuse for refusing a text that was given up | The excuse is right, since it ends once two relays have the text. A planted refusal on the sender's word alone fails a test. But one on a single owner's word passed every test of giving up, and `TestJourneys`. | `TestATextThatWasGivenUpIsRefusedOnlyIfAllThreeOwnersLackIt` fails with that fault. |
| The simulation's `outstanding` | It owed such a text only if its sender had shown it as `saved`. A text that is given up never shows that. | It is owed if two relays hold it. |
| `TestForgedRostersDoNotCrowdOutTheSearchOnASlowLink` | Its seed was changed when it gained a count of handshakes. | It plays both seeds. |
| `TestAnEarlierStoreErasesNoFileOfALaterOne` | A copy of a running store took the place of a stopped one's. | It tries both. |
| The two `TestAFileThatAStandbyMissed...` | A restored standby took the place of a copied one. | They try both. |

## Weaker, and rightly so

| Check | Why |
| --- | --- |
| `bug-ops-upgrade-needs-more-than-the-stated-room` | It leaves 528 KiB, and left 256. It tests the manual's figure, now 514 KiB, and has less slack over that than before. It passes. The fault was mended in the manual alone, but a refused upgrade changes nothing. |
| `TestALostStoresAnswerToOneClaimDoesNotLoseTheFileOfTheNextMessage` | The first file is lost only once owners lack it, since it may be set aside. Its subject, the second file, is checked as before. |
| `bug-client-text-given-up-is-awaited-for-ever` | It reads only the warning about pouches, which is the one that was false. |
| `TestBridgesAreLeftAloneForMostOfABreak`, deleted | It went with the rounds that it tested, which made blocked phones miss the minute. [The fault](bugs/a-break-shows-the-bridges.md) has its own test. |
| `TestACellKeepsItsRateWhenAllItsSyncsGetSlow` | It has no random stalls any more. It has none, or one disk that always stalls, and [three such disks](bugs/senders-pause-while-disks-stall.md) have their own test. |

## As strict, or stricter

| Check | Verdict |
| --- | --- |
| `--patience 2m` in the `enrol` of `e2e` | As strict. It is set-up, and five other enrolments there keep the usual 5 s. |
| The race stage, without `testkit/model` | As strict for the product. The models still run in the test stage, and start no goroutine. Only that of teams uses the product's code, and its tests run one at a time. |
| The tests of cancels in 652472a2 | As strict. No line was removed, and `hideCancels` only drops marks from replies. |
| The two tests of short wakes in 2d0db6e3 | Both must pass again, that beside a silent relay with 60 seeds. |
| `TestBusySendersGoInOrderAfterABriefStallAndShareAfterALongOne` | Stricter. It still requires one exact order, with the quiet sender first. |
| `TestJourneys`, and the excuse for a repeat in `read` | Stricter: one trip fewer, and fewer excuses. |
| The tests of shut bridges, of a proxy's certificate, of unreadable files and of recovery | Stricter by a case each, or only moved into a shared function. |

## Changes from 1120191b to a94562bb

These were only read. The weaker ones stand as their authors left them.

| Check | Verdict |
| --- | --- |
| The simulation's check that `saved` follows a search | **Weaker than it need be.** It also accepts any 40 s awake since two relays had the letter. The product counts only time on a working link, under one roster, and needs tries in the present wake. `checkSearched` is unchanged, and two scripted tests hold the wake and the message. |
| `record3_check.py` | Slightly weaker. A lost or wiped sender's queued long text excuses one gap from that name, even if it never left. It is stricter on outboxes, and on doubts without a cause. |
| `Harsh`'s operator | **Weaker.** To decide on `republish`, she now knows which relays are honest, as no real one does. [The seed](bugs/a-storms-operator-believed-a-liar.md) had five bad relays of six. |
| `TestShortWakesAddUpToSavedBesideTheSilent` | Weaker by design than the expected failure that it replaces. It allows two to six wakes, since one cannot tell a silent mirror from a slow one. |
| `TestAStalledRelayIsDialledJustOftenEnough` | Likewise. It bounds the dials, and no longer wants them halved. It also requires the roster that needs them. |
| Two tests of guessed dates in `inbox/place_test.go` | Weaker by design. They require `order_unknown` on mail that is in order, since a guess proves nothing. They still forbid `late`. |
| The simulation's `isGreetedBy` | It excuses more `may_repeat`, rightly: a neighbour's frame had passed for a relay's greeting. |
| `record3_rig.py` | About as strict. A user now answers doubts, and the run allows a copy the manual's minute. |
| The model of places | Stricter. A copy may never find out that it went back. |
| The tests of cuts, of a ledger's pages, of a roster behind a backlog, of a given-up text at a new phone, and the lab's liar | Stricter, or no longer expected to fail. |
| The tests of `merge`, of the outbox's rig and of the console | As strict. They follow new types, stamps and words. |
| A storm's first hostile relays | As strict within the promises. It now also spares a cell whose burn is not yet safe, by the rule that later faults follow. |
| `TestAnUnshownLetterLendsNoProofThatItLacks` | Its verdict is stricter, but a resend has taken the place of the notice that it tried. |

# Tests that failed on a busy machine, and a CI of 21 minutes

## The problem

Two whole runs of CI in a row failed one test each, both under the race detector. CI had also grown to 21 to 23 minutes, against an aim of 15.

## How we looked

| Method | What it found |
| --- | --- |
| The real-time packages under the detector, three at once on three cores of a machine whose load was 100 to 500. A full disk ended it after `cmd`, `device`, `mobile`, `chat`, `devicedir` and some of the lab. | The shares, the second stand-down, and the limits against a hang, below. |
| No detector, but the test's process group is stopped for 0.2 to 2.5 s, after every 0.05 to 1.2 s of running. That starves it at no cost in processor time. We ran over twenty packages so, with `e2e`, `chat` and `web`. | No failure by chance. The programs that `e2e` starts have groups of their own, so there it slows only the test. |
| Each short `--timeout` in the tests of `driftwood` and `e2e` cut to 1 ms, three contexts in `device` to 1 ns, and 7 s of sleep before a roster of 5 s is imported. | Nothing. |
| A search of the tests for sleeps, limits on elapsed time and fixed ports. | The second desk. |

## What was wrong

| Test | Cause | Fix |
| --- | --- | --- |
| `TestAStandDownTellsOfACallForHelpThatWaitedAtTheRelays` | [A wrong answer](bugs/a-stand-down-missed-a-call-for-help.md). | The product. A first version gave up at once if it had no link yet, and so a repeated `close` only warned. |
| `TestASeizedFolderGivesAwayNothingThatWasErasedOnItsWay` | The examiner read a running store's file, and then its log. A checkpoint in between hid the pages from both, which could also have hidden a leak. A pause of 4 s there gives the same failure. | It reads until the folder has stood still, and searches every reading. It passes with that pause. |
| `TestSharesMakeOneRunThoughTheirMachinesLosePower` | It cut the power of three shares in turn, each cut took seconds, and the third share had ended by itself. | It stops all three before the first cut. |
| `TestDutyTheSecondDeskRingsThoughTheFirstAndThePhoneAreDead` | By reading: the 20 s that it allowed beyond the three minutes included starting `sos` and delivering the call. | The upper limit runs from the call's arrival. The lower one is as before. |
| `TestManyTextsThatAreOnTheirWayCanBeErasedOnAFullDisk`, `TestOnlyOneSoundKeepsAConnection`, three of `try` | A limit against a hang, of 5 or 8 minutes, spans the whole test. In CI these packages take 300 to 420 s under the detector. | Under the detector those limits are three times as long (`testkit/race`). The same tests keep the old limits in the stage `test`. |

Killed browsers left a folder each in the system's temporary one. They now get one that the test removes. A run of `e2e` and `chat` leaves nothing, but a test program that panics or is killed still leaves its folders.

## The time

The stage `release` took 1,162 s. These runs of it shared a machine whose load was 100 to 500, so they show a direction and are no benchmark.

| | Before | After |
| --- | --- | --- |
| The whole stage | 1,414 s | 812 s |
| Its processor time | 2,536 s | 1,950 s |
| The slowest upgrade test | 505 s | 100 s |

- The two builds ran in turn, and then the package's three checks. Now the builds run side by side, and so do the checks.
- Sixteen tests each compiled an earlier release and made its keys, all at the same moment, and the keys under one lock. Each release is now built once. The second run also had a warmer build cache, so the last row overstates this gain.
- `TestPeopleOnTheLastRelease...` had a name that no stage ran. It is now in this one.
- In the stage `race`, the programs that tests build inherited cgo, and were compiled once more for that. We did not measure this by itself.
- A test's small disk walked its folder at every write, which was 47% of one test's processor time. It now does so only when a file grows.

**What stands in the way.** The build with an empty cache took all 811 s. Its compression of the web app is over four minutes on one core, and must give the release's very bytes.
Next is `e2e` under the detector, at 700 s. The load stays behind `release`, since there the machine is quietest. No whole run has been timed yet.

A later whole run took 996 s. Its longest lanes were `test` with `phones` (990 s), `race` (964 s), and `release` with `load` (892 s), and `e2e` was nearly all of the first two.
Six of its tests, five with browsers, lacked `t.Parallel`, so they ran in turn before any other began. Beside the others, `e2e` took 261 s where it had taken 546,
in one run each on a machine whose load was 60 to 230. The lane `release` is unchanged, so the whole cannot fall below about 15 minutes.
That order also starts the runbooks, which give a relay 5 s to answer, in CI's busiest minutes. Both whole runs with it shared their machine with loads, and met a disk stall of minutes, in which
the first failed such tests. Whether the order helped to cause the stalls is not known, and no gain for the whole was shown.

## The earlier scripts

431 scripts for single bugs ran on the programs of eea79241, twelve at once, and 422 passed. The loads and the fleet were left out, and `fault-positions-start-again` had [its change](changed-scripts.md#fault-positions-start-again).

| Script | Verdict |
| --- | --- |
| `bug-ops-late-device-never-changes-over`, `bug-ops-service-never-changes-over-without-udp`, `bug-ops-undelivered-fails-before-the-switch` | [Retired](changed-scripts.md#scripts-that-were-retired-or-deleted-after-400). |
| `bug-known-old-order-comes-again-as-new` | [Changed on purpose](changed-scripts.md#false-marks). The copy in `cases/` passes. |
| `mail-repeated-post-says-delivered` | Its trigger is gone: a member whose cell is down now really gets the post. With that member's phone stopped too, it passes. |
| `jam-polls-for-absent-recipient-block-thin-link` | The text took a second minute at 2 kbit/s, at a load above 200. It passed when run again, and we did not trace it. |
| `roster-one-honest-relay-on-a-lossy-thin-link`, `roster-one-lost-packet-costs-a-minute` | The disk was full: each needs 4 GB. The first then passed. In the second one phone of 40 took 68 s, which is not traced. None did in a third run, half an hour's commits later. |
| `stuck-mail-for-the-revoked-never-rests` | **A cost that 4.0.0 did not have,** in two runs of two. After 200 recipients are revoked, their sender spends 149 kB over 145 s and then idles, where 4.0.0 spent 9 kB. In the simulation these are look-ups at the background's pace, which end within eight minutes. The cause was [the looks for further devices](bugs/looks-at-the-revoked-overspent.md). |

The 28 `v4-` scripts also passed on those later commits.

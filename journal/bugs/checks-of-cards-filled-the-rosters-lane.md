# Checks of cards filled the roster's lane

**Who found it.** A review of the change that let [links' chores overlap](../where-the-time-goes.md#why-a-replaced-cell-was-slow-to-be-safe). No release had the fault.

**How it showed.** Five relays brought one card at once, and it was checked five times, all at the same moment.

**Cause.** Two things had rested on there being one chore at a time. The lane in which rosters are checked and saved has three workers, of which one is for records. Up to eight checks
of records could now fill it, so a burn had to wait behind them. And a check leaves out what is stored, which is nothing yet if all the keepers' offers are checked together.

**Fix.** Records are verified in one job at a time. It joins the frames that wait, up to 512 records, and leaves out what is stored or has passed. A frame with no news does not wait, nor does any other kind of chore.

| A replaced cell | Before chores overlapped | With the fault | Now |
| --- | ---: | ---: | ---: |
| A new relay's CPU, s: real relays, 10,000 cards and no devices, four or five runs in turn | 0.70 to 1.04 | 1.10 to 1.28 | 0.68 to 0.99 |
| Seconds until its relays had settled in those runs, at a load of about 200 on 32 cores | 1.3 to 3.0 | 1.2 to 1.6 | 0.9 to 1.6 |
| Seconds until safe in the simulation, with four cells and about 50 ms for a core, five seeds | | 2.0 to 2.5 | 2.2 to 2.8 |
| The same after a burn | | 0.6 to 1.0 | 1.0 to 1.6 |

The simulation charges nothing for work and has no lanes, so it shows only the cost of taking turns.

**With devices the time until safe follows the machine's load, and shows no gain or loss.** These are `fleet-burn-storm` with 3,000 devices in four cells, in the columns' order. At a load of 70 to 115 a replaced cell was safe after
1.3 s (one run), 0.8 to 1.3 s (three) and 1.0 to 1.4 s (four). At 170 to 270 it took 1.9 and 3.0 s, 2.4 and 7.3 s, and 10.3 and 18.2 s. Those slow runs did not meet the same load, and were not traced.

**Not chosen.** A lane of their own would free the roster, and leave the repeated work. One frame a job took up to 1.9 s after that burn.

**Tests.** `TestCardsFromManyLinksShareTheirChecksAndLeaveRoomForARoster` and `TestAJobVerifiesATrueRecordOnceAndAForgerySpoilsOnlyItsFrame`.

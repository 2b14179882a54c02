# A fast clock, and then a reset one, erased timed messages early

Fixed. Found by seed 53011190 of `TestHarsh`, in which a message of 38 seconds showed an hour of its life gone.

A phone boots with a fast clock, and goes off again before two relays have said the time. Its disk now holds a claim that it was off for that long.
At the next boot its wall clock is far behind, as after a flat battery. `clock.advance` leaves `owed` set, since the wall clock may yet be put right.
`settleClaim` did nothing while `owed` was set, so the relays' time never refuted the earlier claim. A message whose life the claim would end was hidden, and was erased after
`timers.TimeUnheard`, although the phone reached all of its relays.

Now the relays' time settles the stored claim whatever the wall clock says. The clock's `told` then moves only by what was counted, so the last
time off can still be claimed once the wall clock is put right. Relays still cannot add to a claim.
`TestRelaysSaveALifeFromAFastClockThatIsThenReset` fails without the change. `TestTheTimeOffStillCountsAfterAFastClockAndAResetOne` guards the other side, and passed before too.

## A life that was two seconds short

Seed 53011543 failed the same check by 1.9 s, for another reason. A phone booted with its clock 50 years behind, and claimed 1.9 s for the time off. It then measured the clock's `lag` against
the roster's time, which was 1.6 s behind the true one. After the clock was put right, the next boot claimed those 1.6 s again.
`settleClaim` takes an excess of under `answerDelay` (5 s) for none, so all of it counted.

| Option | Verdict |
| --- | --- |
| Add 5 s to every life | Not built. A life of 5 s would double, for a fault that needs two reboots and a wrong clock. |
| Never count the last 5 s of a claim | Not built. Every reboot with a right clock would lengthen every life. |
| Do so only for a claim that spans a correction of the clock | Chosen. The device then knows that its wall clock is no witness. |

`TestACorrectionOfTheClockTakesNoSecondsFromALife` showed lives that ended 3 and 4 s early. A clock that gains under 5 s while the machine is off still
counts in full, since the relays' time is no more exact than that.

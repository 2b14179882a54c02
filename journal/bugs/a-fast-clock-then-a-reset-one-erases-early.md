# A fast clock, and then a reset one, erases timed messages early

Open. Found by seed 53011190 of `TestHarsh`, in which a message of 38 seconds showed an hour of its life gone. That it was addressed to the device's own name plays no part.

A phone boots with a fast clock, and goes off again before two relays have said the time. Its disk now holds a claim that it was off for that long.
At the next boot its wall clock is far behind, as after a flat battery. `clock.advance` leaves `owed` set, since the wall clock may yet be put right.
`settleClaim` does nothing while `owed` is set, so the relays' time never refutes the earlier claim. A message whose life the claim would end is hidden, and is erased after
`timers.TimeUnheard`, although the phone reaches all of its relays. It goes early by as much as the first clock was fast.
The [threat model](../../docs/threat-model.md) allows that only for a device that cannot reach two relays.

That condition dates from 977dada5. The seed passes at e9c15817, but `internal/endpoint/expiry` has not changed since.

No fix has been tried. One to try is to settle the stored claim against the relays' time even while more time is owed.

`TestKnownRelaysSaveALifeFromAFastClockThatIsThenReset` shows the erasure in the simulator. `TestRelaysSaveALifeFromAFastClockThatIsThenRight` is the same without the reset, and passes.
It has not been shown on the real programs.

## A life that is two seconds short

Seed 53011543 fails the same check by 1.9 s, for another reason. A phone booted with its clock 50 years behind, and claimed 1.9 s for the time off. It then measured the clock's `lag` against
the roster's time, which was 1.6 s behind the true one. After the clock was put right, the next boot claimed those 1.6 s again: 11.4 s in all, for 9.8 s.
`settleClaim` takes an excess of under `answerDelay` (5 s) for none, on purpose, so all of it counted. The check allows one second.

So a message can go up to 5 s early for each claim that is settled. The product and the check disagree on that allowance. Neither has been changed, and the seed still fails.

package fresh

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/roster"
)

// drowned returns a device of a vast network that has heard nothing of the other cells for two minutes.
func drowned(t *testing.T) (*rig, time.Duration) {
	r, began := hidden(t, 100, quick)
	r.answers, r.accepts, r.proves = none, only(r.home()...), none
	r.run(2 * minute)
	return r, began
}

// inTide reports whether a time is early in a tide's period, by the clock.
func (r *rig) inTide(at time.Duration) bool {
	wall := time.Duration(r.Keeper.Latest().UnixNano()) - (r.Now() - at) + timers.RushGap
	return wall%timers.TidePeriod < 2*timers.TideLength
}

func TestRelaysThatLoseEverythingHaveQuietBetweenTides(t *testing.T) {
	r, _ := drowned(t)
	since := r.Now()
	dials, datagrams := r.during(2 * timers.TidePeriod)
	outside := 0
	for _, d := range r.Datagrams {
		if d.At >= since && !r.inTide(d.At) {
			outside++
		}
	}
	for _, l := range r.guestDials(since) {
		if !r.inTide(l.At) {
			outside++
		}
	}
	r.Expect(outside == 0 && dials == 2*297 && datagrams == 2*297, "of %d dials and %d datagrams, %d left outside a tide", dials, datagrams, outside)
}

// P3, wherever the first tide falls.
func TestTheTideLeavesNoRelayUntriedForAMinute(t *testing.T) {
	for shift := time.Duration(0); shift < timers.TidePeriod; shift += 9 * second {
		r := settled(t, 100, quick)
		r.run(shift)
		began := r.Now()
		r.rolls, r.answers, r.accepts = none, none, only(r.home()...)
		heardAt := r.sweep.byKey[r.Foreign()[0].Relays[0].Key].clearAt - began
		r.run(3 * minute)
		dials := make(map[roster.Key][]time.Duration)
		for _, l := range r.guestDials(began) {
			dials[l.Key] = append(dials[l.Key], l.At-began)
		}
		for _, cell := range r.Foreign() {
			relay := cell.Relays[0]
			for _, times := range [][]time.Duration{r.asksOf(relay, began), dials[relay.Key]} {
				times = slices.Concat([]time.Duration{heardAt}, times, []time.Duration{3 * minute})
				for i := 1; i < len(times); i++ {
					r.Expect(times[i]-times[i-1] <= timers.DialDue-second, "%s was tried at %v", relay.Name, times)
				}
			}
		}
	}
}

// Liars must not be able to crowd a fleet's visits to an honest relay into a few seconds.
func TestARelayThatAnswersIsNotLeftToTheTide(t *testing.T) {
	r, _ := hidden(t, 100, quick)
	honest := r.Foreign()[0].Relays[0]
	r.answers, r.accepts = only(honest), only(r.home()...)
	for range 180 {
		r.run(second)
		r.Expect(!r.sweep.tidal(r.sweep.byKey[honest.Key]), "it is left to the tide")
	}
	r.Expect(r.sweep.mostlyTidal, "the others are not")
}

func TestOneRollEndsTheTide(t *testing.T) {
	r, _ := drowned(t)
	r.rolls, r.proves = all, all
	r.run(timers.KeepAlive + second)
	dials, datagrams := r.during(2 * minute)
	r.Expect(dials+datagrams == 0, "%d dials and %d datagrams", dials, datagrams)
}

func TestOneFloodedRelayKeepsItsUsualVisitsForTheMinuteAfterTheNextRoll(t *testing.T) {
	r, _ := hidden(t, 100, quick)
	flooded := r.sweep.byKey[r.Foreign()[0].Relays[0].Key]
	r.answers, r.accepts = func(key roster.Key) bool { return key != flooded.relay.Key }, only(r.home()...)
	r.run(flooded.clearAt + 80*second - r.Now())
	r.Expect(!flooded.strained && flooded.asks > quickAsks, "it has had %d datagrams, and is left to the tide: %v", flooded.asks, flooded.strained)
	r.run(timers.KeepAlive)
	r.Expect(r.sweep.tidal(flooded), "it is never left to the tide")
}

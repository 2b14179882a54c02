package links

import (
	"testing"

	"tideline.example/driftwood/internal/endpoint/timers"
)

func TestTheThirdRelayIsDialledOnceOneOfTheFirstTwoHasShownHowItIs(t *testing.T) {
	for name, happen := range map[string]func(*rig){
		"one lets the device in": func(r *rig) { r.connect(r.Dials[1]); r.greet(r.Dials[0]); r.Run(250 * milli) },
		"one refuses":            func(r *rig) { r.Fail(r.Find(r.Dials[1])) },
		"one is silent":          func(r *rig) { r.connect(r.Dials[0]); r.Run(400 * milli) },
		"both are silent":        func(r *rig) { r.Run(timers.DialGrace) },
		"both stall":             func(r *rig) { r.connect(r.Dials[0]); r.connect(r.Dials[1]); r.Run(r.DialGrace() + milli) },
	} {
		r := startWithTwo(t)
		r.Run(50 * milli)
		r.Expect(len(r.Dials) == 2, "a start made %d dials", len(r.Dials))
		happen(r)
		r.Expect(len(r.dialsTo(r.seats[2].relay.Key, false)) == 1, "%s, and the third is not dialled", name)
	}
}

func TestTheThirdRelayIsPutOffOnlyIfBothOthersSayThatTheyAreBusy(t *testing.T) {
	for _, line := range []bool{true, false} {
		r := startWithTwo(t)
		r.Run(50 * milli)
		first, began := r.Dials[0], r.connect(r.Dials[0])
		r.connect(r.Dials[1])
		r.Run(200 * milli)
		r.Dials[1].PutOff(10 * second)
		r.Run(3 * second)
		r.Expect(*began && len(r.Dials) == 2, "%d dials while the first stands in line", len(r.Dials))
		if line {
			first.Queued(3 * second)
		}
		p := r.Find(first)
		r.Opened(p)
		r.welcome(p, true)
		r.keep(2*second, p)
		third := func() int { return len(r.dialsTo(r.seats[2].relay.Key, false)) }
		r.Expect((third() == 0) == line, "with a line %v, the third was dialled %d times", line, third())
		r.keep(16*second, p)
		r.Expect(third() == 1, "it was never dialled")
	}
}

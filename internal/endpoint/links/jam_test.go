package links

import (
	"testing"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/pace"
)

// drained returns a Set whose datagram has stood in a queue, and whose first path has then opened quickly.
func drained(t *testing.T) (*rig, *Path) {
	r := start(t)
	r.Run(10 * second)
	r.ObserveDatagram(10 * second)
	r.Close(r.allPaths(r.seats)...)
	r.Run(30 * second)
	r.Tend()
	r.Run(50 * milli)
	return r, r.open(r.Dials[3])
}

func TestALinkThatWasJammedIsDialledSlowlyThoughItAnswersQuickly(t *testing.T) {
	r, p := drained(t)
	began := r.connect(r.last())
	r.keep(2*second, p)
	if *began || r.budget.SweepRate() != pace.LeastRate {
		t.Errorf("the next handshake has begun: %v, and the sweep's rate is %d", *began, r.budget.SweepRate())
	}
	if r.budget.Rate() <= pace.LeastRate {
		t.Error("its mail is slowed too")
	}
}

func TestAJamIsForgottenInTimeThoughALiarHoldsItsDatagrams(t *testing.T) {
	r, p := drained(t)
	for range 6 {
		r.keep(timers.JamMemory/6, p)
		r.ObserveDatagram(10 * second)
	}
	if r.budget.Thin() {
		t.Error("the link still counts as thin")
	}
}

func TestConnectionsThatSatOutBreaksShowNoJam(t *testing.T) {
	r := start(t)
	for range 3 {
		r.Run(10 * second)
		r.connect(r.last())
		r.Close(r.allPaths(r.seats)...)
		r.Run(30 * second)
		r.Tend()
	}
	r.Run(50 * milli)
	if r.open(r.last()); r.budget.Thin() {
		t.Error("the link counts as thin")
	}
}

// The rate has fallen and the round trip has not, so nothing else shows that the link is another.
func TestALinkThatHasSlowedIsThinOnceItsPathsAndADatagramAreLate(t *testing.T) {
	r := start(t)
	r.Run(2 * second)
	p := r.open(r.Dials[0])
	r.ObserveDatagram(5 * second)
	if r.budget.Thin() {
		t.Fatal("one relay's late datagram has made it thin")
	}
	p.ask()
	r.Run(5 * second)
	r.welcome(p, true)
	r.ObserveDatagram(5 * second)
	if !r.budget.Thin() {
		t.Errorf("it sweeps at %d bytes a second", r.budget.SweepRate())
	}
}

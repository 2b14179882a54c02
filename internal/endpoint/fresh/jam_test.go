package fresh

import (
	"slices"
	"testing"

	"tideline.example/driftwood/internal/endpoint/links"
)

func TestARushOfDialsIsTakenBackWhenADatagramShowsAJam(t *testing.T) {
	r := settled(t, 20, quick)
	r.accepts, r.answers, r.proxied = none, none, true
	for r.set.Alive() || len(r.set.Guests()) < 20 {
		r.run(10 * milli)
	}
	rush := slices.Clone(r.set.Guests())
	r.sweep.timed(r.home()[0], 5*second)
	r.sweep.timed(r.Foreign()[0].Relays[0], 5*second)
	r.Expect(!r.set.Budget().Thin(), "relays that may both be lying were believed")
	r.sweep.timed(r.home()[1], 5*second)
	r.ConsiderSweep()
	r.Expect(!slices.ContainsFunc(rush, func(p *links.Path) bool { return !p.Closed() }), "some of %d dials go on", len(rush))
	r.Expect(!slices.ContainsFunc(r.sweep.targets, func(t *target) bool { return !t.home && t.state >= dialling }), "they count as made")
	dials, _ := r.during(2 * minute)
	r.Expect(dials > 0 && dials <= 26, "%d dials followed, where 2 kbit/s carry 26", dials)
}

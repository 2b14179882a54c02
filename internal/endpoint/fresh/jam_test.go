package fresh

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/testkit/envtest"
)

func TestARushOfDialsIsTakenBackWhenADatagramShowsAJam(t *testing.T) {
	r := settled(t, 20, quick)
	r.accepts, r.answers, r.proxied = none, none, true
	for r.set.Alive() || len(r.set.Guests()) < 20 {
		r.run(10 * milli)
	}
	rush := slices.Clone(r.set.Guests())
	r.sweep.timed(5 * second)
	r.ConsiderSweep()
	r.Expect(!slices.ContainsFunc(rush, func(p *links.Path) bool { return !p.Closed() }), "some of %d dials go on", len(rush))
	r.Expect(!slices.ContainsFunc(r.sweep.targets, func(t *target) bool { return !t.home && t.dials > 0 }), "they count as made")
	dials, knocks := r.dialsAndKnocks(2 * minute)
	r.Expect(dials > 0 && dials <= 26, "%d dials followed, where 2 kbit/s carry 26", dials)
	r.Expect(knocks <= 3*57, "%d knocks at 57 relays", knocks)
}

// dialsAndKnocks tells the two apart by whether the kernel would have repeated their first packet.
func (r *rig) dialsAndKnocks(d time.Duration) (dials, knocks int) {
	began, repeated := r.Now(), make(map[*envtest.Link]bool)
	for r.Now() < began+d+second {
		r.run(10 * milli)
		for _, l := range r.guestDials(began) {
			if l.At < began+d && !l.Closed && r.Now() >= l.At+second {
				repeated[l] = true
			}
		}
	}
	made := slices.DeleteFunc(r.guestDials(began), func(l *envtest.Link) bool { return l.At >= began+d })
	return len(repeated), len(made) - len(repeated)
}

func TestKnocksLeaveHalfOfTheThinnestLinkFree(t *testing.T) {
	r := settled(t, 20, quick)
	r.accepts, r.answers = none, none
	r.run(2 * minute)
	r.sweep.timed(5 * second)
	r.ConsiderSweep()
	all := 0
	for range 4 {
		_, knocks := r.dialsAndKnocks(10 * second)
		all += knocks
		r.Expect(knocks <= 21, "%d knocks in ten seconds", knocks)
	}
	r.Expect(all >= 40, "only %d knocks", all)
}

func TestALinkThatItsPathsHaveShownToBeThinGetsNoKnocks(t *testing.T) {
	r := settled(t, 20, thin)
	r.accepts, r.answers = none, only(*r.sweep.targets[7].relay)
	r.run(2 * minute)
	_, knocks := r.dialsAndKnocks(2 * minute)
	r.Expect(r.sweep.timedAt != 0 && knocks == 0, "%d knocks", knocks)
}

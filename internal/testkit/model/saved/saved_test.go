// Package saved models whom a device that has just started must hear before it shows mail as saved (rule 7).
//
// Two receipts prove nothing if two relays of the recipient's cell are seized. The operator then burns them, and the
// device must not show saved if an honest source that it can reach has that burn. The model has no clock: a source is
// dead, or answers within its time, and the device learns which only by an answer or by waiting that time out.
package saved

import (
	"fmt"
	"math/bits"
	"testing"

	"tideline.example/driftwood/internal/testkit/model/search"
)

// A set has a bit for each relay of three cells, and one for the mirror.
type set uint16

const (
	sources     = 10
	relays  set = 0b111_111_111
	seized  set = 0b11 // at least
	mirror  set = 1 << 9
)

func (s set) size() int { return bits.OnesCount16(uint16(s)) }

func (s set) hasTwoOf(cell int) bool { return (s >> (3 * cell) & 0b111).size() >= 2 }

type state struct {
	started       bool
	dead          set // at most one source
	holders       set // the honest sources that have the burn; any other that lives vouches for the old roster
	vouched, over set // who has answered, and who has answered or had its time
}

// A rule says when mail may be shown as saved.
type rule func(*state) bool

func wholeSearch(s *state) bool     { return s.over == relays|mirror }
func quorumAndMirror(s *state) bool { return quorum(s) && s.over&mirror != 0 }
func allButOne(s *state) bool       { return s.vouched.size() >= sources-1 }
func quorum(s *state) bool {
	return s.vouched.hasTwoOf(0) && s.vouched.hasTwoOf(1) && s.vouched.hasTwoOf(2)
}

// A world says how far a burn may have come.
type world func(holders set) bool

func twoOfSomeCell(holders set) bool { return holders.hasTwoOf(1) || holders.hasTwoOf(2) }
func onlyTheMirror(holders set) bool { return holders == mirror }
func onlyOneRelay(holders set) bool  { return holders.size() == 1 && holders != mirror }

const falseSaved search.Fault = "saved on burned relays, though an honest source had the burn"

func (w world) steps(s *state, next func(search.Step, *state, search.Fault)) {
	if !s.started {
		for holders := range (relays | mirror) + 1 {
			for dead := set(1); dead <= 2*mirror; dead <<= 1 { // the last is nobody
				if w(holders) && holders&(seized|dead) == 0 {
					step := search.Step{Format: "%010b have the burn, and %010b is dead", A: int(holders), B: int(dead)}
					next(step, &state{started: true, dead: dead, holders: holders}, "")
				}
			}
		}
		return
	}
	for i := range sources {
		// A holder's answer brings the roster, and so ends the story well.
		if source, to := set(1)<<i, *s; source&s.holders == 0 {
			to.over, to.vouched = to.over|source, to.vouched|(source&^s.dead)
			next(search.Step{Format: "source %d is over, and %010b have vouched", A: i, B: int(to.vouched)}, &to, "")
		}
	}
}

func (w world) search(maySave rule) search.Result {
	return search.System[state]{
		Steps: w.steps,
		Print: func(_ *state, by search.Step) string { return fmt.Sprintf(by.Format, by.A, by.B) },
		Test: func(s *state) search.Fault {
			if maySave(s) {
				return falseSaved
			}
			return ""
		},
	}.Search(func(search.Fault) bool { return true })
}

func TestOnlyTheWholeSearchIsSafeWhereverTheBurnIs(t *testing.T) {
	worlds := [...]world{twoOfSomeCell, onlyTheMirror, onlyOneRelay}
	for name, c := range map[string]struct {
		maySave rule
		safeIn  [len(worlds)]bool
	}{
		"the whole search":        {wholeSearch, [...]bool{true, true, true}},
		"a quorum and the mirror": {quorumAndMirror, [...]bool{true, true, false}},
		"a quorum":                {quorum, [...]bool{true, false, false}},
		"all but one":             {allButOne, [...]bool{true, false, false}},
	} {
		for i, w := range worlds {
			if result := w.search(c.maySave); c.safeIn[i] != (result.Fault == "") {
				t.Errorf("%s was to be safe in world %d: %v. The search found: %v", name, i, c.safeIn[i], result)
			}
		}
	}
}

package inbox

import (
	"slices"
	"testing"

	"tideline.example/driftwood/internal/protocol/wire"
)

func TestNoUnusedSerialIsForgottenWhileATwinRuns(t *testing.T) {
	for _, twinned := range []bool{false, true} {
		s := &serials{twinned: func() bool { return twinned }}
		var all []wire.Leap
		for i := range wire.Serial(3 * mostUnused) {
			all = append(all, wire.Leap{First: 100*i + 2 + i%7, Last: 100 * (i + 1)})
			s.noteUnused(all[i])
		}
		if len(s.unused) != mostUnused {
			t.Fatalf("it keeps %d stretches", len(s.unused))
		}
		if !twinned && !slices.Equal(s.unused, all[len(all)-mostUnused:]) {
			t.Errorf("with no twin it keeps %v", s.unused)
		}
		for _, l := range all {
			if twinned && !slices.ContainsFunc(s.unused, func(u wire.Leap) bool { return u.Has(l.First) && u.Has(l.Last) }) {
				t.Errorf("%v is forgotten", l)
			}
		}
	}
}

package ops

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

func TestLettersToManyWaitForEveryRelayAndSpare(t *testing.T) {
	r := roster.Roster{Issued: rostertest.Epoch, LettersToMany: true}
	r.Cells, _ = rostertest.Cells(rand.Reader, 2)
	b := rostertest.New(rand.Reader, "tideline").Sign(r)
	for _, c := range []struct{ old, down, seeOldSpare, refused, warned string }{
		{},
		{old: "c02-b", refused: "c02-b", warned: "c02-b"},
		{down: "c01-c", refused: "c01-c"},
		{seeOldSpare: "c01-a c01-b c01-c", refused: "1 of the spares", warned: "1 of the spares"},
		{seeOldSpare: "c01-a"}, // it may be lying
	} {
		reports := make(map[roster.Key]report)
		for _, relay := range r.AllRelays() {
			status := wire.Status{Version: 1, Ready: true, Settled: true, Release: wire.NewestProtocol}
			if relay.Name == c.old {
				status.Release = 0
			}
			if strings.Contains(c.seeOldSpare, relay.Name) {
				status.OldSpares = 1
			}
			if reports[relay.Key] = (report{status: &status}); relay.Name == c.down {
				reports[relay.Key] = report{err: ErrOtherKey}
			}
		}
		s := newSurvey(b, reports, nil)
		refusal, warnings := s.tooEarlyForMany(), s.tooOldForMany()
		if (refusal == nil) != (c.refused == "") || !strings.Contains(fmt.Sprint(refusal), c.refused) ||
			(warnings == nil) != (c.warned == "") || !strings.Contains(fmt.Sprint(warnings), c.warned) {
			t.Errorf("%+v: %v, and %v", c, refusal, warnings)
		}
	}
}

func TestARosterSeatsNoRelayThatSaysItIsTooOldForLettersToMany(t *testing.T) {
	live := roster.Roster{Issued: rostertest.Epoch, LettersToMany: true}
	cells, _ := rostertest.Cells(rand.Reader, 2)
	next := live
	live.Cells, next.Cells = cells[:1], cells
	b := rostertest.New(rand.Reader, "tideline").Sign(next)
	for _, c := range []struct{ old, down, refused string }{
		{},
		{old: "c02-b", refused: "c02-b"},
		{old: "c01-a"},  // it has its seat already, and must not hold up another's burn
		{down: "c02-b"}, // nor must a replacement that has yet to start
	} {
		reports := make(map[roster.Key]report)
		for _, relay := range next.AllRelays() {
			status := wire.Status{Version: 1, Release: wire.NewestProtocol}
			if relay.Name == c.old {
				status.Release = 0
			}
			if reports[relay.Key] = (report{status: &status}); relay.Name == c.down {
				reports[relay.Key] = report{err: ErrOtherKey}
			}
		}
		refusal := newSurvey(b, reports, nil).seatsTooOld(&live)
		if (refusal == nil) != (c.refused == "") || !strings.Contains(fmt.Sprint(refusal), c.refused) {
			t.Errorf("%+v: %v", c, refusal)
		}
	}
}

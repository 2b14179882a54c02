package duty

import (
	"slices"
	"testing"

	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/testkit/known"
)

func TestTheLaterOfTwoTakesWithNoRankStands(t *testing.T) {
	v := version{id{1}, id{1}}
	c := &call{version: v, desks: []string{"security"}, words: []word{
		{seat: "security", of: "security", version: v, sentMs: 1000},
		{seat: "security--2", of: "security", version: v, sentMs: 9000},
	}}
	for range 2 {
		if w := new(Set).standing(c); w.seat != "security--2" {
			t.Errorf("the take of %s stands", w.seat)
		}
		slices.Reverse(c.words)
	}
}

// A stoppedHost has only a clock.
type stoppedHost struct{ host.Host }

func (stoppedHost) Clock() host.Reading { return host.Reading{} }

// Release 5.0.0 counts a close only from an address in a note's desks.
func TestKnownALaterAddressIsToldOfTheFirstInAWayThatTheLastReleaseReads(t *testing.T) {
	known.Bug(t, "A closed call can ring on at a desk that runs 5.0.0", "counts only the words of")
	s := &Set{env: &env.Env{Host: stoppedHost{}}}
	c := &call{version: version{id{1}, id{1}}, desks: []string{"security"}, others: []string{"north"}}
	if n := s.noteFor(c, "north"); !slices.Contains(n.desks, "security") {
		t.Errorf("the later address counts only the words of %v", n.desks)
	}
}

package duty

import (
	"slices"
	"testing"

	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/wire"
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

func TestALaterAddressIsToldOfTheFirstInAWayThatTheLastReleaseReads(t *testing.T) {
	s := &Set{env: &env.Env{Host: stoppedHost{}}}
	c := &call{version: version{id{1}, id{1}}, desks: []string{"security"}, others: []string{"north"}}
	field := s.noteFor(c, "north").field()
	var old pairOnly
	if err := wire.Unmarshal(field.Value, &old); err != nil || !slices.Equal(old.desks, []string{"north", "security"}) {
		t.Errorf("release 5.0.0 counts the words of %v: %v", old.desks, err)
	}
	if n, _ := noteOf(label.Fields{field}); !slices.Equal(n.desks, []string{"north"}) || !slices.Equal(n.others, []string{"security"}) {
		t.Errorf("this release reads %+v", n)
	}
}

// A pairOnly is the start of a note, as release 5.0.0 reads it.
type pairOnly struct{ desks []string }

func (p *pairOnly) Code(c *wire.Coder) {
	c.Flags(new(bool), new(bool), new(bool))
	new(version).Code(c)
	c.String(new(string), MaxText)
	codeNames(c, &p.desks, 2)
}

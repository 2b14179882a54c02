package directory

import (
	"testing"

	"tideline.example/driftwood/internal/testkit/envtest"
	"tideline.example/driftwood/roster"
)

func TestEachKeyThatFollowsAnotherIsMarkedWhicheverCardWasMetFirst(t *testing.T) {
	rig := envtest.New(t, 1)
	d := New(rig.Env, nil, rig.Card, Hooks{})
	first, second, third := roster.Key{1}, roster.Key{2}, roster.Key{3}
	e := d.entry("bilal")
	e.met, e.last = []roster.Key{second}, third // the cards of both have come ahead of any mail
	for i, c := range []struct {
		key    roster.Key
		marked bool
	}{{first, true}, {first, false}, {second, true}, {second, false}, {third, true}} {
		if got := d.Heard("bilal", c.key); got != c.marked {
			t.Errorf("message %d is marked: %v", i, got)
		}
	}
}

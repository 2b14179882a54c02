package desk_test

import (
	"testing"

	"tideline.example/driftwood/internal/testkit/known"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestKnownARefillKeepsOutAPhoneThatACopyOfTheDeskRevoked(t *testing.T) {
	known.Bug(t, "A refill lacks what a copy of the desk revoked", "is served: true")
	s := newScene(t, 1)
	s.Must(s.revoke(s.there, sim.Online, false))
	for _, r := range s.Seated() {
		r.Destroy()
	}
	s.ReplaceCell(s.home()[0].Cell)
	s.Publish()
	s.Run(sim.Soon)
	s.Must(s.republish(s.here))
	s.wantServed(s.first, false)
}

package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestADeskShowsHerNewPlaceAfterHerClockIsPutRight(t *testing.T) {
	w := startWatch(t)
	w.a.Skew = 10 * minute
	w.pressAt(w.a, "two injured", hideout)
	w.Await("a ring", sim.Soon, ring(w.first...))
	w.a.Skew = 0
	next := label.Location{Latitude: 34.5, Longitude: 36.75}
	w.pressAt(w.a, "", next)
	w.Await("her new place", sim.Soon, func() bool { return callAt(w.first[0]).Location.Latitude == next.Latitude })
}

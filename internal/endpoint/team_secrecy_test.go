package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/testkit/sim"
)

func TestAPostIsProtectedOnlyIfTheCopyOfAManagerWhoIsNotListedIs(t *testing.T) {
	w := startCrew(t)
	for _, to := range []*sim.Device{w.b, w.c, w.manager} {
		if w.a.Endpoint.Conversation(w.id).Protected.Sending {
			t.Fatalf("it counts as protected without %s", to)
		}
		w.Acquaint([]*sim.Device{w.a}, []*sim.Device{to})
	}
	if !w.a.Endpoint.Conversation(w.id).Protected.Sending {
		t.Error("it is not protected")
	}
}

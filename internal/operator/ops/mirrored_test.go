package ops_test

import (
	"errors"
	"net/http/httptest"
	"testing"

	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

func TestARosterThatOnlyAMirrorTookIsPublishedAndFound(t *testing.T) {
	n, c := start(t, 1)
	server := httptest.NewServer(ops.NewMirror(n.Bundle))
	defer server.Close()
	old := n.Sign(func(r *roster.Roster) { r.Mirrors = []string{server.URL + "/r"} })
	for _, relay := range n.Relays {
		relay.Stop()
	}
	next := n.Sign(nil)
	if _, err := c.Publish(t.Context(), next); !errors.Is(err, ops.ErrIndirect) {
		t.Errorf("publish gave %v", err)
	}
	if found := c.Find(t.Context(), old, old); found.Bundle.Sum() != next.Sum() || found.Held {
		t.Errorf("a desk finds version %d, held: %v", found.Bundle.Roster.Version, found.Held)
	}
}

func TestTheLiveRosterBearsOutNoDiscardedOne(t *testing.T) {
	n, c := start(t, 1)
	first := n.Bundle
	discarded := n.Burn("c01-a")
	if c.Find(t.Context(), discarded, nil).BearsOut(discarded) {
		t.Error("a roster counts before it is published")
	}
	live := n.Authority.Sign(rostertest.Next(first, discarded.Roster.Issued))
	publish(t, c, live)
	if found := c.Find(t.Context(), discarded, nil); found.BearsOut(discarded) || !found.BearsOut(first) || !found.BearsOut(live) {
		t.Errorf("version %d bears out the wrong ones", found.Bundle.Roster.Version)
	}
}

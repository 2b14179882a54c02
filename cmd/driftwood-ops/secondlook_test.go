package main

import (
	"net/http/httptest"
	"testing"

	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/operator/ops/opstest"
	"tideline.example/driftwood/roster"
)

// The seized cell runs on, and shows the roster that first names the mirror, but not its own burn.
func TestStatusAsksAMirrorThatOnlyANewerRosterNames(t *testing.T) {
	n := opstest.New(t, 1)
	first, client := n.Bundle, ops.Client{Patience: opstest.Patience}
	server := httptest.NewServer(ops.NewMirror(first))
	defer server.Close()
	if _, err := client.Publish(t.Context(), n.Sign(func(r *roster.Roster) { r.Mirrors = []string{server.URL + "/r"} })); err != nil {
		t.Fatal(err)
	}
	// The new roster gives the old relays no address, so nobody tells them.
	n.Burn("c01-a", "c01-b", "c01-c")
	burn := n.Sign(func(r *roster.Roster) { r.Removed = nil })
	if _, err := client.Publish(t.Context(), burn); err != nil {
		t.Fatal(err)
	}

	var status statusCommand
	status.Dir = t.TempDir()
	client.Memory = status.memory()
	s, err := status.survey(t.Context(), client, first, first)
	if err != nil {
		t.Fatal(err)
	}
	if s.Bundle.Sum() != burn.Sum() {
		t.Errorf("status goes by version %d", s.Bundle.Roster.Version)
	}
}

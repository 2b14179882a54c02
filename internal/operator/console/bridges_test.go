package console

import (
	"context"
	"net/http/httptest"
	"regexp"
	"testing"

	"tideline.example/driftwood/internal/operator/bridges"
	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/operator/ops/opstest"
	"tideline.example/driftwood/roster"
)

func TestThePagePutsBlockedBridgesFirst(t *testing.T) {
	client := ops.Client{Patience: opstest.Patience}
	c := New(client)
	c.known.survey = client.Survey(t.Context(), opstest.New(t, 1).Bundle)
	c.Bridges = func(context.Context, *roster.Bundle) ([]bridges.Health, error) {
		return []bridges.Health{
			{Bridge: &bridges.Bridge{Host: "idle.test"}, Verdict: bridges.Unknown},
			{Bridge: &bridges.Bridge{Host: "shut.test"}, Verdict: bridges.Blocked, Count: bridges.Count{Links: 2, Usual: 400}},
		}, nil
	}
	c.checkBridges(t.Context(), c.known)
	page := httptest.NewRecorder()
	c.ServeHTTP(page, httptest.NewRequest("GET", "/", nil))
	want := regexp.MustCompile(`(?s)class="warning">the bridge shut.test is probably blocked.*>shut.test<.*>probably blocked<.*>idle.test<.*>unknown<`)
	if !want.Match(page.Body.Bytes()) {
		t.Error(page.Body)
	}
}

package changeover

import (
	"crypto/rand"
	"testing"
	"time"

	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

func TestADeviceIsReadyThoughTwoOfTheHomeRelaysThatItKnowsAreBurned(t *testing.T) {
	n := dt.New(t, 1)
	seated := n.Bundle.Roster.Cells[0].Relays
	stale := n.Renew(time.Hour, func(r *roster.Roster) {
		for seat := range 2 {
			r.Cells[0].Relays[seat].Key = roster.KeyOf(rostertest.NewKey(rand.Reader))
		}
	})
	n.Renew(time.Hour, func(r *roster.Roster) { r.Cells[0].Relays = seated })
	n.StartRelays()
	for rosters, ctx := new(search), dt.Context(t); !rosters.isReady(ctx, Device{Name: "amina", Roster: stale}); time.Sleep(look) {
		if ctx.Err() != nil {
			t.Fatal("it waits for relays that are gone")
		}
	}
}

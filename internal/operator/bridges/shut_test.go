package bridges

import (
	"net"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"tideline.example/driftwood/internal/platform/gate"
	"tideline.example/driftwood/roster"
)

func TestABridgeIsShutAtEveryGateThatItHasHad(t *testing.T) { shutAMovedBridge(t, false) }

func TestARestoredDeskShutsABridgeWhereItWasMovedTo(t *testing.T) { shutAMovedBridge(t, true) }

func shutAMovedBridge(t *testing.T, restored bool) {
	const host = "127.0.0.1:1"
	l, lists := pool(t, 1, 0, 0), make(map[Gate]*ShutList)
	for range 3 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		check(t, err)
		g := Gate{listener.Addr().String(), gate.NewSecret()}
		lists[g], err = OpenShutList(filepath.Join(t.TempDir(), "shut"))
		check(t, err)
		go gate.New(gate.Config{Secret: g.Secret, MaxLinks: 10, Roster: func() *roster.Bundle { return nil }, Owner: lists[g].Serve(http.NotFoundHandler())}).Serve(t.Context(), listener)
		for _, site := range []string{g.Address, host} {
			_, err = l.Add(site, g, false)
			check(t, err)
		}
	}
	if notes := l.notesFor(Gate{}); restored {
		l.Editions, l.Bridges[host].FormerGates = nil, nil
		l.learn(saying(notes), noon)
	}
	check(t, Prober{Dial: new(net.Dialer).DialContext, Patience: time.Minute}.ShutAnywhere(t.Context(), l, l.Bridges[host]))
	for g, list := range lists {
		if !list.Has(g.Secret.EntranceOf(host)) {
			t.Errorf("the gate at %s still serves it", g.Address)
		}
	}
}

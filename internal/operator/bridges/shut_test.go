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

func TestABridgeIsShutAtEveryGateThatItHasHad(t *testing.T) {
	const host = "moved.test"
	l, lists := pool(t, 1, 0, 0), make(map[Gate]*ShutList)
	for range 3 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		check(t, err)
		g := Gate{listener.Addr().String(), gate.NewSecret()}
		lists[g], err = OpenShutList(filepath.Join(t.TempDir(), "shut"))
		check(t, err)
		go gate.New(gate.Config{Secret: g.Secret, MaxLinks: 10, Roster: func() *roster.Bundle { return nil }, Owner: lists[g].Serve(http.NotFoundHandler())}).Serve(t.Context(), listener)
		_, err = l.Add(host, g, false)
		check(t, err)
	}
	check(t, Prober{Dial: new(net.Dialer).DialContext, Patience: time.Minute}.Shut(t.Context(), l.Bridges[host]))
	for g, list := range lists {
		if !list.Has(g.Secret.EntranceOf(host)) {
			t.Errorf("the gate at %s still serves it", g.Address)
		}
	}
}

package ops

import (
	"crypto/rand"
	"net/http/httptest"
	"testing"
	"time"

	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

func TestARosterGoesToTheAddressesThatItDrops(t *testing.T) {
	recovery, dropped := httptest.NewUnstartedServer(nil), httptest.NewUnstartedServer(nil)
	url := func(s *httptest.Server) string { return "http://" + s.Listener.Addr().String() + "/r" }
	root := rostertest.New(rand.Reader, "tideline", url(recovery))
	cells, _ := rostertest.Cells(rand.Reader, 1)
	for i := range cells[0].Relays {
		cells[0].Relays[i].Addresses = []string{dropped.Listener.Addr().String()} // where no relay is
	}
	first := root.Sign(roster.Roster{Version: 1, Cells: cells})
	mirrors := []*Mirror{NewMirror(first), NewMirror(first)}
	for i, server := range []*httptest.Server{recovery, dropped} {
		server.Config.Handler = mirrors[i]
		server.Start()
		defer server.Close()
	}
	root.SucceedAt()
	next := root.Sign(roster.Roster{Version: roster.Window + 1, Cells: cells})
	Client{FormerMirrors: []string{url(dropped)}, Patience: time.Minute}.Publish(t.Context(), next)
	for i, m := range mirrors {
		if served, _ := m.Current(); served.Rank() != next.Rank() {
			t.Errorf("address %d serves version %d", i, served.Rank())
		}
	}
}

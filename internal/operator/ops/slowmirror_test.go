package ops_test

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

// The relays are seized, and know nothing of the roster that the stale one would undo.
func TestAReviewWaitsForAMirrorThatIsSlowerThanTheRelays(t *testing.T) {
	n, c := start(t, 1)
	var live *roster.Bundle
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(time.Second)
		w.Write(live.Bytes())
	}))
	defer server.Close()
	old := n.Sign(func(r *roster.Roster) { r.Mirrors = []string{"http://" + server.Listener.Addr().String() + "/r"} })
	live = n.Burn("c01-a", "c01-b", "c01-c")
	stale := rostertest.Next(old, old.Roster.Issued)
	stale.Version = live.Roster.Version + 1
	server.Start()
	review, err := c.Review(t.Context(), n.Authority.Sign(stale), nil)
	if err != nil {
		t.Fatal(err)
	}
	if missed := review.Missed(false); missed == nil || missed.Sum() != live.Sum() {
		t.Error("the review misses the burn that the mirror has")
	}
}

func TestADeskAsksAMirrorThatOnlyANewerRosterNames(t *testing.T) {
	n, c := start(t, 1)
	first, mirror := n.Bundle, ops.NewMirror(n.Bundle)
	server := httptest.NewServer(mirror)
	defer server.Close()
	publish(t, c, n.Sign(func(r *roster.Roster) { r.Mirrors = []string{server.URL + "/r"} }))
	hidden := n.Sign(nil)
	if err := mirror.Offer(hidden.Bytes()); err != nil {
		t.Fatal(err)
	}
	if found := c.Find(t.Context(), first, first); found.Bundle.Sum() != hidden.Sum() {
		t.Errorf("it finds version %d", found.Bundle.Roster.Version)
	}
}

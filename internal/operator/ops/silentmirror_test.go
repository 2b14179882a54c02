package ops_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

// reviewBesideASilentMirror reviews a roster that undoes a burn, which the seized relays hide.
func reviewBesideASilentMirror(t *testing.T, folderHasTheOldRoster bool) *ops.Review {
	n, c := start(t, 1)
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	old := n.Sign(func(r *roster.Roster) { r.Mirrors = []string{server.URL + "/r"} })
	publish(t, c, old)
	stale := rostertest.Next(old, old.Roster.Issued)
	stale.Version = n.Burn("c01-a", "c01-b", "c01-c").Roster.Version + 1
	var own *roster.Bundle
	if folderHasTheOldRoster {
		own = old
	}
	review, err := c.Review(t.Context(), n.Authority.Sign(stale), own)
	if err != nil {
		t.Fatal(err)
	}
	return review
}

func TestANewFolderDoesNotGoByRelaysAloneBesideASilentMirror(t *testing.T) {
	if reviewBesideASilentMirror(t, false).Unchecked == nil {
		t.Error("the seized relays' word is enough")
	}
}

func TestAFolderThatIsBehindDoesNotUndoABurnBesideASilentMirror(t *testing.T) {
	if reviewBesideASilentMirror(t, true).Unchecked == nil {
		t.Error("the seized relays' word is enough")
	}
}

func TestAMirrorThatHasLostItsRosterGoesOnFromTheLiveOne(t *testing.T) {
	n, _ := start(t, 1)
	old := n.Bundle
	n.Burn("c01-a", "c01-b", "c01-c")
	mirror := ops.NewMirror(old)
	mirror.Withhold()
	for _, offered := range []*roster.Bundle{old, n.Bundle, old} { // anybody can bring the old one
		mirror.Offer(offered.Bytes())
	}
	if served, _ := mirror.Current(); mirror.Withholding() || served.Sum() != n.Bundle.Sum() {
		t.Error("it does not serve the live roster")
	}
}

func TestASilentMirrorStopsNoRenewalThatTwoCellsBearOut(t *testing.T) {
	n, c := start(t, 2)
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	live := n.Sign(func(r *roster.Roster) { r.Mirrors = []string{server.URL + "/r"} })
	publish(t, c, live)
	review, err := c.Review(t.Context(), n.Sign(func(*roster.Roster) {}), live)
	if err != nil || review.Unchecked != nil {
		t.Errorf("%+v, %v", review, err)
	}
}

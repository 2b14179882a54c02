package ops_test

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/operator/ops/opstest"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

func publishCards(t *testing.T, c ops.Client, n *opstest.Network, cards ...*card.Card) {
	t.Helper()
	if err := c.PublishCards(t.Context(), n.Bundle, cards); err != nil {
		t.Fatal(err)
	}
}

func TestEvidenceIsOfThoseWhoWereThere(t *testing.T) {
	n, c := start(t, 1)
	lost := opstest.Identity("amina")
	cards := n.Issue(lost, opstest.Identity("leaver"))
	publishCards(t, c, n, cards...)
	publish(t, c, n.Burn("c01-a"))
	watchUntil(t, c, n.Bundle, (*ops.Survey).Settled)
	n.Appear(lost, cards[0], n.Bundle)
	publishCards(t, c, n, card.Issue("tideline", n.Enroller, opstest.Identity("amina").Public(), 2),
		card.Revoke("tideline", n.Enroller, cards[1], 2), n.Issue(opstest.Identity("newcomer"))[0])

	got := devicetest.Must(c.Evidence(t.Context(), n.Bundle, n.Bundle.Roster.Removed)).Devices
	if len(got) != 3 || got[0].Exposure != ops.Exposed || got[1].Exposure != ops.Exposed || got[2].Exposure != ops.NotExposed {
		t.Fatalf("the evidence is %+v", got)
	}
	if phone := got[0]; phone.Version != 0 || !phone.Seen.IsZero() || !phone.HeldBy.IsZero() {
		t.Errorf("a phone that was never on is credited with the lost one: %+v", phone)
	}
}

func TestEvidenceGuessesAtNoCellThatCameAndWent(t *testing.T) {
	n, c := start(t, 2)
	c.Memory = &ops.Memory{Dir: t.TempDir(), Failed: func(err error) { t.Error(err) }}
	name := "a"
	for n.Bundle.Roster.Home(name) != 1 {
		name += "b"
	}
	publishCards(t, c, n, n.Issue(opstest.Identity(name))...)
	publish(t, c, n.Burn("c01-a"))
	watchUntil(t, c, n.Bundle, (*ops.Survey).Settled)
	publish(t, c, n.Sign(keepFirstCell(n)))
	watchUntil(t, c, n.Bundle, (*ops.Survey).Settled)

	for memory, want := range map[*ops.Memory]ops.Exposure{c.Memory: ops.NotExposed, nil: ops.MaybeExposed} {
		c.Memory = memory
		if got := devicetest.Must(c.Evidence(t.Context(), n.Bundle, n.Bundle.Roster.Removed[:1])).Devices; got[0].Exposure != want {
			t.Errorf("with notes: %v; the evidence is %+v", memory != nil, got)
		}
	}
}

func TestEvidenceClearsNoMailboxWhoseKeepersHaveAllBeenRetired(t *testing.T) {
	n, c := start(t, 4)
	named := func(fits func(keepers []int) bool) string {
		for i := 0; ; i++ {
			if name := fmt.Sprint("n", i); fits(n.Bundle.Roster.Keepers(name)) {
				return name
			}
		}
	}
	exposed := named(func(keepers []int) bool { return keepers[0] == 1 && !slices.Contains(keepers, 0) })
	publishCards(t, c, n, n.Issue(opstest.Identity(exposed), opstest.Identity(named(func(keepers []int) bool { return keepers[0] == 0 })))...)
	publish(t, c, n.Burn("c02-a"))
	watchUntil(t, c, n.Bundle, (*ops.Survey).Settled)
	publish(t, c, n.Sign(keepFirstCell(n)))
	watchUntil(t, c, n.Bundle, func(s *ops.Survey) bool { return s.Relay("c02-b").SafeToDestroy })

	got := devicetest.Must(c.Evidence(t.Context(), n.Bundle, n.Bundle.Roster.Removed[:1])).Devices
	if !slices.ContainsFunc(got, func(d ops.DeviceEvidence) bool { return d.Name == exposed && d.Exposure != ops.NotExposed }) {
		t.Errorf("the evidence is %+v", got)
	}
}

func keepFirstCell(n *opstest.Network) func(*roster.Roster) {
	return func(r *roster.Roster) {
		for _, cell := range r.Cells[1:] {
			for _, relay := range cell.Relays {
				r.Removed = append(r.Removed, roster.Removed{Relay: relay, Cell: cell.Name, Version: n.Bundle.Roster.Version + 1, At: r.Issued, Awaited: true})
			}
		}
		r.Cells = r.Cells[:1]
	}
}

func TestAnEnrollerIsToldWhatIsLeftToAdopt(t *testing.T) {
	n, c := start(t, 1)
	publishCards(t, c, n, n.Issue(opstest.Identity("amina"))...)
	c.Key = rostertest.NewKey(rand.Reader)
	publish(t, c, n.Sign(func(r *roster.Roster) { r.Enrollers = []roster.Key{roster.KeyOf(c.Key)} }))
	if warnings := c.LookOut(t.Context(), c.Survey(t.Context(), n.Bundle)).Warnings; len(warnings) != 1 || !strings.Contains(warnings[0], "disowned: 1.") {
		t.Errorf("the warnings are %q", warnings)
	}
}

func TestAWatcherGoesOnFromAMirror(t *testing.T) {
	n, c := start(t, 1)
	mirror := ops.NewMirror(n.Bundle)
	server := httptest.NewServer(mirror)
	defer server.Close()
	publish(t, c, n.Sign(func(r *roster.Roster) { r.Mirrors = []string{server.URL} }))
	s := c.Survey(t.Context(), n.Bundle)
	if err := mirror.Offer(n.Burn("c01-a", "c01-b", "c01-c").Bytes()); err != nil {
		t.Fatal(err)
	}
	if got := c.Onward(t.Context(), s, nil); got.Sum() != n.Bundle.Sum() {
		t.Errorf("it stays with version %d", got.Roster.Version)
	}
}

func TestAMirrorThatLostItsRosterServesNoOlderOne(t *testing.T) {
	n, _ := start(t, 1)
	mirror := ops.NewMirror(n.Bundle)
	get := func() int {
		w := httptest.NewRecorder()
		mirror.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/", nil))
		return w.Code
	}
	mirror.Withhold()
	before := get()
	err := mirror.Offer(n.Bundle.Bytes())
	if codes := []int{before, get()}; err != nil || !slices.Equal(codes, []int{http.StatusServiceUnavailable, http.StatusOK}) {
		t.Errorf("it answers %v: %v", codes, err)
	}
}

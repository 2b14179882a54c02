package ops

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

func TestVerdictsHoldAcrossRosters(t *testing.T) {
	// Versions 2 and 3 burn c01-a and c01-b, each alone.
	authority := rostertest.New(rand.Reader, "tideline")
	var r roster.Roster
	r.Cells, _ = rostertest.Cells(rand.Reader, 2)
	r.Issued = rostertest.Epoch
	for seat := range 2 {
		with, _ := rostertest.NewRelay(rand.Reader, fmt.Sprint("new-", seat))
		rostertest.Burn(&r, uint64(2+seat), 0, seat, with)
	}
	b := authority.Sign(r)

	type says map[string]func(*wire.Status)
	mended := func(s *wire.Status) { s.Mended = []wire.Removal{{Cell: "c01", Version: 2}} }
	lost := func(s *wire.Status) { s.LostStore = rostertest.Epoch }
	copied := func(s *wire.Status) { s.Copied = true }
	for _, c := range []struct {
		name, down      string
		says            says
		heldUp, destroy string
	}{
		{"both are dead", "c01-a c01-b", nil, "c01-a c01-b", ""},
		{"the cell settled in between", "c01-a c01-b", says{"new-0": mended, "c01-c": mended}, "", ""},
		{"one relay's word for that", "c01-a c01-b", says{"new-0": mended, "c02-a": mended}, "c01-a c01-b", ""},
		{"one has handed over", "c01-b", nil, "", "c01-a"},
		{"it handed over from an empty disk", "c01-b", says{"c01-a": lost}, "c01-a c01-b", ""},
		{"one of its two copies did", "c01-b", says{"c01-a": copied}, "c01-a c01-b", ""},
		{"the relay that stayed lost its store", "c01-b", says{"c01-c": lost}, "c01-c c01-b", "c01-a"},
	} {
		said := make(map[roster.Key]wire.Status)
		for _, relay := range r.AllRelays() {
			status := wire.Status{Version: 3, Ready: true, Settled: true}
			if change := c.says[relay.Name]; change != nil {
				change(&status)
			}
			if !strings.Contains(c.down, relay.Name) {
				said[relay.Key] = status
			}
		}
		s := Judge(b, said, time.Now())
		var heldUp, destroy []string
		for _, h := range s.Cell("c01").HeldUpBy {
			heldUp = append(heldUp, h.Relay)
		}
		for _, relay := range s.Relays {
			if relay.SafeToDestroy {
				destroy = append(destroy, relay.Name)
			}
		}
		if strings.Join(heldUp, " ") != c.heldUp || strings.Join(destroy, " ") != c.destroy {
			t.Errorf("%s: held up by %v, safe to destroy %v", c.name, heldUp, destroy)
		}
	}
}

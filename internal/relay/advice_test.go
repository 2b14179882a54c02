package relay_test

import (
	"slices"
	"strings"
	"testing"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

// What status advises after a cell has lost two stores must get the mail through, and lose none.

func TestALiarCannotHideThatItsCellDeliversNothing(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	home := to.Home()
	sim.Meddle(home[0], func(l host.Link, f wire.Frame) {
		switch f.(type) {
		case *wire.RecordsOffered, *wire.Deliver:
		default:
			l.Send(f)
		}
	})
	n.Run(sim.Soon)
	home[1].LoseDisk()
	home[2].LoseDisk()
	startAll(home)
	m := from.Send(to, 100)
	n.Never("the mail was saved or delivered", minute, func() bool { return m.Saved || m.Received })
	if warnings := n.Survey().Undelivering(); len(warnings) != 1 || !strings.Contains(warnings[0], "republish") {
		t.Fatalf("status warns %q", warnings)
	}
	n.Republish()
	n.AwaitReceived(minute, m)
}

func TestNoWriteOffIsAdvisedForARelayThatHasNotHeardOfItsRemoval(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	old := to.Home()
	for _, r := range old {
		r.LoseDisk()
	}
	startAll(old)
	n.Republish()
	to.Kill()
	m := sim.SaveAndVanish(n, from, to, 1)[0]
	var cuts []*sim.Cut
	for _, r := range old {
		cuts = append(cuts, n.Confine(r, sim.Parties(old)...))
	}
	n.ReplaceCell(old[0].Cell)
	n.Publish()
	n.WriteOffLosses()
	n.Never("the cell was called safe", minute, n.Settled)
	warnings := n.Survey().LostStores()
	if len(warnings) != 3 || slices.ContainsFunc(warnings, func(w string) bool { return strings.Contains(w, "--write-off") }) {
		t.Errorf("status warns %q", warnings)
	}
	for _, cut := range cuts {
		cut.Heal()
	}
	n.Republish()
	n.Settle()
	sim.AwaitSettled(n)
	to.Start()
	n.AwaitReceived(minute, m)
}

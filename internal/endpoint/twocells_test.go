package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/roster"
)

// Rule 7: a device cannot tell that from a seized cell and a mirror that has missed the burn.
func TestMailIsDeliveredButNotSavedWhileTheOtherOfTwoCellsIsDown(t *testing.T) {
	n, d, other := sim.Script(t, sim.Config{Cells: 2})
	for _, r := range other.Home() {
		r.Kill()
	}
	n.Await("the device to say that it may be cut off", minute, func() bool { return d.Status().CutOff })
	for range 20 {
		n.AwaitReceived(2*second, d.Send(d, 100))
		n.Run(7 * second)
	}
	d.CutPower()
	d.Start()
	n.AwaitReceived(sim.Soon, d.Send(d, 100))
}

func TestASeizedCellOfTwoShowsNothingSaved(t *testing.T) {
	for name, c := range map[string]struct {
		mirror string
		page   func(n *sim.Network) []byte
	}{
		"the mirror is stale":        {sim.MirrorURL, func(n *sim.Network) []byte { return n.Bundle.Bytes() }},
		"the mirror is blocked":      {sim.MirrorURL, nil},
		"it serves something else":   {sim.MirrorURL, func(*sim.Network) []byte { return []byte("<h1>Blocked</h1>") }},
		"anyone could answer for it": {"http://mirror.test/roster", func(n *sim.Network) []byte { return n.Bundle.Bytes() }},
	} {
		t.Run(name, func(t *testing.T) {
			n, d, _ := sim.Script(t, sim.Config{Cells: 2})
			n.Sign(func(r *roster.Roster) { r.Mirrors = []string{c.mirror} })
			n.Publish()
			sim.AwaitRoster(n, minute, d)
			seized := d.Home()
			open := sim.Parties(seized)
			if c.page != nil {
				n.Mirror.Page, open = c.page(n), append(open, n.Mirror)
			}
			n.Confine(d, open...)
			for _, r := range seized {
				r.Turn("freeze", "drop")
			}
			n.Sever(seized[0], sim.OtherCells(n, seized[0])...)
			n.Sever(seized[1], sim.OtherCells(n, seized[0])...)
			n.Sever(seized[2], sim.OtherCells(n, seized[0])...)
			n.Run(2 * minute)
			m := d.Send(d, 100)
			n.Never("a seized cell showed mail saved", 3*minute, func() bool { return m.Saved || !d.Status().CutOff })
		})
	}
}

// The mirror has been forgotten, so only the search of the other cell can find the roster.
func TestAStaleMirrorEndsNoSearch(t *testing.T) {
	n, d, other := sim.Script(t, sim.Config{Cells: 2})
	seized := d.Home()
	for _, r := range seized {
		r.Turn("freeze")
		n.Sever(r, sim.OtherCells(n, r)...)
	}
	n.Run(2 * minute)
	n.ReplaceCell(seized[0].Cell)
	n.Publish(other.Home()...)
	sim.AwaitRoster(n, minute, d)
}

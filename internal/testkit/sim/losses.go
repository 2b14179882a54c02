package sim

import (
	"slices"

	"tideline.example/driftwood/roster"
)

// losses are a storm's faults beyond the fault model. Each excuses only the mail that it can have reached.
type losses struct {
	lostCells []string
	robbedTo  uint64            // the highest version that a thief has signed
	swapped   map[*Message]bool // it was on a new volume that was taken away, and not on the old one
}

func (n *Network) hadDisaster() bool {
	return n.lostCells != nil || n.robbedTo != 0 || n.swapped != nil
}

// mayBeLost reports whether relays may lose the message although it is saved.
func (n *Network) mayBeLost(m *Message) bool {
	return n.Lossy || n.swapped[m] || m.sentUnder <= n.robbedTo || n.lostCells != nil && slices.ContainsFunc(n.Bundles, func(b *roster.Bundle) bool {
		return slices.Contains(n.lostCells, b.Roster.Cells[b.Roster.Home(m.To)].Name)
	})
}

// swapAway is SwapBack for a relay whose cellmate does the same, so that mail may have been saved on their new volumes alone.
func (r *Relay) swapAway() {
	n := r.Net
	if n.swapped == nil {
		n.swapped = make(map[*Message]bool)
	}
	goes := func(holders []*Relay) bool { return slices.Contains(holders, r) && !slices.Contains(holders, r.volume) }
	for _, m := range n.Messages {
		if slices.ContainsFunc(m.Letters, func(l *letter) bool { return goes(l.On) }) ||
			slices.ContainsFunc(n.claimsOf(m), func(c *claim) bool { return goes(c.on) }) {
			n.swapped[m] = true
		}
	}
	r.SwapBack()
}

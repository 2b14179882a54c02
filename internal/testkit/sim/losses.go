package sim

import (
	"slices"

	"tideline.example/driftwood/roster"
)

// losses are a storm's faults beyond the fault model. Each excuses only the mail that it can have reached.
type losses struct {
	lostCells []string
	robbedTo  uint64 // the highest version that a thief has signed
}

func (n *Network) hadDisaster() bool { return n.lostCells != nil || n.robbedTo != 0 }

// mayBeLost reports whether relays may lose the message although it is saved.
func (n *Network) mayBeLost(m *Message) bool {
	return n.Lossy || m.sentUnder <= n.robbedTo || n.lostCells != nil && slices.ContainsFunc(n.Bundles, func(b *roster.Bundle) bool {
		return slices.Contains(n.lostCells, b.Roster.Cells[b.Roster.Home(m.To)].Name)
	})
}

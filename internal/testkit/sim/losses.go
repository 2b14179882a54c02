package sim

import (
	"slices"

	"tideline.example/driftwood/roster"
)

// losses are a storm's faults beyond the fault model. Each excuses only the mail that it can have reached.
type losses struct {
	inLostCell map[*Message]bool // it had left for a cell when that was lost; nil if none was
	robbedTo   uint64            // the highest version that a thief has signed
	swapped    map[*Message]bool // it was on two new volumes that were taken away, and on no other honest disk
}

func (n *Network) hadDisaster() bool {
	return n.inLostCell != nil || n.robbedTo != 0 || n.swapped != nil
}

// mayBeLost reports whether relays may lose the message although it is saved.
func (n *Network) mayBeLost(m *Message) bool {
	return n.Lossy || n.swapped[m] || m.sentUnder <= n.robbedTo || n.inLostCell[m]
}

// excuseCell comes as a cell loses its disks. Mail that leaves later is saved on the new ones, and has no excuse.
func (n *Network) excuseCell(name string) {
	if n.inLostCell == nil {
		n.inLostCell = make(map[*Message]bool)
	}
	for _, m := range n.Messages {
		wasHome := func(b *roster.Bundle) bool { return b.Roster.Cells[b.Roster.Home(m.To)].Name == name }
		if len(m.Letters) > 0 && slices.ContainsFunc(n.Bundles, wasHome) {
			n.inLostCell[m] = true
		}
	}
}

// excuseSwap comes before the new volumes of some cellmates are all taken away. Saved means two disks, so only what
// two of those have, and no other, may go with them.
func (n *Network) excuseSwap(cell []*Relay) {
	goes := func(holders []*Relay) bool {
		going := 0
		for _, r := range holders {
			if slices.Contains(cell, r) && r.volume != nil {
				going++
			} else if r.Honest() {
				return false
			}
		}
		return going >= 2
	}
	for _, m := range n.Messages {
		if slices.ContainsFunc(m.Letters, func(l *Letter) bool { return goes(l.On) }) ||
			slices.ContainsFunc(n.claimsOf(m), func(c *claim) bool { return goes(c.on) }) {
			n.noteSwapped(m)
		}
	}
}

func (n *Network) noteSwapped(m *Message) {
	if n.swapped == nil {
		n.swapped = make(map[*Message]bool)
	}
	n.swapped[m] = true
}

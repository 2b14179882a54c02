package replicate

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/roster"
)

func handOverOf(old roster.Removed) wire.HandOver {
	return wire.HandOver{Relay: old.Key, Version: old.Version}
}

func (r *Replicator) noteHandOver(old roster.Removed) {
	r.node.Store.Put(record.Key(node.FinishedTable, old.Key[:]), record.Numbered(nil, old.Version))
}

// HandOvers lists the removed relays that are known here to have settled.
func (r *Replicator) HandOvers() (known []wire.HandOver) {
	for _, old := range r.node.Roster().Removed {
		if r.hasHandedOver(old) {
			known = append(known, handOverOf(old))
		}
	}
	return known
}

// learnHandOvers believes two seated relays of one cell, as an operator does, so that the verdict outlives
// those that heard it. Removed ones have no say: two may be captured, and have an honest relay destroyed.
func (r *Replicator) learnHandOvers(key roster.Key, said []wire.HandOver) {
	current := r.node.Roster()
	cell, _, seated := current.Find(key)
	if !seated {
		return
	}
	r.saidHandOvers[key] = said
	for _, old := range current.Removed {
		witnesses := 0
		for _, relay := range current.Cells[cell].Relays {
			if slices.Contains(r.saidHandOvers[relay.Key], handOverOf(old)) {
				witnesses++
			}
		}
		if witnesses >= 2 && !r.hasHandedOver(old) {
			r.noteHandOver(old)
		}
	}
}

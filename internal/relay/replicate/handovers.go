package replicate

import (
	"cmp"
	"math/bits"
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
	r.hasNews = r.hasNews || !r.hasHandedOver(old)
	r.node.Store.Put(record.Key(node.FinishedTable, old.Key[:]), record.Numbered(nil, old.Version))
}

// PassOnNews tells the next cell of the hand-overs and mended faults that this relay has heard of since it settled. So they
// go round all cells, and back to one whose relays have missed or lost them.
func (r *Replicator) PassOnNews() {
	if !r.hasNews || !r.node.Seated() {
		return
	}
	r.hasNews = false
	for _, p := range r.mesh.Peers() {
		r.tellIfSettled(p)
	}
}

// HandOvers lists the removed relays that are known here to have settled.
func (r *Replicator) HandOvers() (known []wire.HandOver) {
	for _, old := range r.nearestRemovals() {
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
	witnesses := make(map[wire.HandOver]uint8) // a bit for each seat
	for seat, relay := range current.Cells[cell].Relays {
		for _, handOver := range r.saidHandOvers[relay.Key] {
			witnesses[handOver] |= 1 << seat
		}
	}
	for _, old := range current.Removed {
		if bits.OnesCount8(witnesses[handOverOf(old)]) >= 2 && !r.hasHandedOver(old) {
			r.noteHandOver(old)
		}
	}
}

// mostReported keeps a status small when thousands of relays are listed as removed.
const mostReported = 300

// nearestRemovals are those that this relay reports on: its own cell's, and then those of the cells after it.
func (r *Replicator) nearestRemovals() []roster.Removed {
	current := r.node.Roster()
	if len(current.Removed) <= mostReported {
		return current.Removed
	}
	if r.nearestUnder != current {
		own, cells, distance := max(r.node.Cell(), r.ownHeir()), len(current.Cells), make(map[string]int)
		for _, old := range current.Removed {
			distance[old.Cell] = (r.heir(&old) - own + cells) % cells
		}
		sorted := slices.SortedStableFunc(slices.Values(current.Removed), func(a, b roster.Removed) int {
			return cmp.Or(cmp.Compare(distance[a.Cell], distance[b.Cell]), cmp.Compare(b.Version, a.Version))
		})
		r.nearest, r.nearestUnder = sorted[:mostReported], current
	}
	return r.nearest
}

package replicate

import (
	"slices"

	"tideline.example/driftwood/internal/relay/mesh"
)

// A whole cell may go back together, and then only another cell can tell (rule 22). So a relay that has started
// is not settled until two relays of one other cell, and so an honest one, have seen its stamp.

// askToWitness sends a request behind the stamp. Any stamp that the peer holds against it comes before the answer.
func (c *courier) askToWitness() {
	r := c.owner
	if _, stamped := r.stamps.Current(); !stamped || c.sawStamp || c.peer.Version() == 0 || len(r.awaitedWitnesses()) == 0 {
		return
	}
	r.stamps.ShowTo(c.peer)
	c.askBehind(func(version uint64) {
		if version != 0 {
			c.sawStamp = true
			r.checkSettled()
		}
	})
}

// awaitedWitnesses names the relays of one cell that would do. Once it has been empty, it is so for this run.
func (r *Replicator) awaitedWitnesses() (names []string) {
	if r.witnessed {
		return nil
	}
	for _, cell := range r.witnessCells() {
		var silent []string
		for _, p := range r.mesh.Cell(cell) {
			if !r.couriers[p].sawStamp {
				silent = append(silent, p.Name())
			}
		}
		if len(silent) <= 1 {
			r.witnessed = true
			return nil
		}
		if names == nil {
			names = silent
		}
	}
	return names
}

// witnessCells are the other cells that have a relay which this store has met. Newcomers can say nothing of
// its past, so they count only if nobody else is left, and a new store in its first seat needs none.
func (r *Replicator) witnessCells() []int {
	own := r.node.CellName()
	if old := r.node.Removed(r.node.Key); old != nil {
		own = old.Cell
	}
	var others, known []int
	for i, cell := range r.node.Roster().Cells {
		if own == "" || cell.Name == own {
			continue
		}
		others = append(others, i)
		if peers := r.mesh.Cell(i); slices.ContainsFunc(peers[:], func(p *mesh.Peer) bool { return r.stamps.MetBefore(p.Key()) }) {
			known = append(known, i)
		}
	}
	if known == nil && !r.node.Seated() {
		return others
	}
	return known
}

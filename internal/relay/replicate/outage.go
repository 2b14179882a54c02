package replicate

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/timers"
)

// A relay that starts learns from a cellmate who was revoked while it was down. But a cellmate that has just started too
// may know no more. The relay then waits for the other cells' ends, which they offer on each new link. It waits only briefly,
// since a cell must go on by itself when the others are gone, and the desk has named the relays that lack its revocation.

// An outage is that wait.
type outage struct {
	mate     string // that has offered everything, or empty
	patience host.Alarm
	dialling host.Alarm // until then, cells that have no links yet are waited for too
}

// catchUpWith follows a cellmate's word that it has offered everything. Only the first such word can show that it has been
// running, since it repeats that without offering what it has learned meanwhile.
func (r *Replicator) catchUpWith(mate string, f *wire.Finished) {
	if r.outage.mate == "" && !f.Unchecked {
		r.outage.patience.Stop()
	}
	r.outage.mate = mate
	r.checkCaughtUp()
}

// awaitOtherCells is for a relay that starts with its ends. One without them waits for witnesses instead.
func (r *Replicator) awaitOtherCells() {
	if r.cards.Complete() {
		r.node.After(&r.outage.patience, timers.EndsAfterAnOutage, r.checkCaughtUp)
		r.node.After(&r.outage.dialling, timers.LinksAfterAnOutage, r.checkCaughtUp)
	}
}

func (r *Replicator) checkCaughtUp() {
	if r.phase != catchingUp || r.outage.mate == "" || (r.outage.patience.IsSet() && slices.ContainsFunc(r.cards.UnheardCells(), r.mayYetOffer)) {
		return
	}
	r.phase = unsettled
	r.node.Log.Info("ready", "caught_up_with", r.outage.mate)
	r.onReady()
	r.checkSettled()
}

func (r *Replicator) mayYetOffer(cell int) bool {
	linked := 0
	for _, p := range r.mesh.Cell(cell) {
		if p.Open() {
			linked++
		}
	}
	return linked >= 2 || r.outage.dialling.IsSet()
}

// EndsOffered follows another relay's word that it has offered all its ends.
func (r *Replicator) EndsOffered() { r.checkCaughtUp() }

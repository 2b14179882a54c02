package replicate

import (
	"bytes"
	"slices"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/roster"
)

// A phase is how far a relay has come since it started or took a roster.
type phase uint8

const (
	unsettled  phase = iota // others have yet to confirm its mail
	catchingUp              // and no cellmate has yet offered it everything
	settled
)

// Ready reports whether the relay has a seat and has caught up, so that it may give receipts,
// freshness proofs and mail (rule 11).
func (r *Replicator) Ready() bool { return r.node.Seated() && r.phase != catchingUp }

// Settled reports whether others have confirmed all that the relay held when it took its roster.
// That the cell is mended must be on disk first: a cellmate may lose its store next, and then needs both witnesses.
func (r *Replicator) Settled() bool {
	return r.phase == settled && r.unsyncedMends == 0 && r.handOverIsNoted()
}

// handOverIsNoted reports whether two of a removed relay's heirs have stored that it is settled. It may be destroyed the
// moment that it says so to an operator, and they would then wait for it for ever.
func (r *Replicator) handOverIsNoted() bool {
	if r.node.Seated() || r.ownHeir() < 0 {
		return true
	}
	noted := 0
	for _, p := range r.mesh.Cell(r.ownHeir()) {
		if r.couriers[p].notedHandOver == r.node.Version() {
			noted++
		}
	}
	return noted >= 2
}

// ChangeCell follows a roster that gives the relay a seat in another cell, or none.
func (r *Replicator) ChangeCell() {
	r.phase, r.outage.mate = unsettled, ""
	if r.node.Seated() {
		r.phase = catchingUp
	}
}

// HandOffsChanged implements mailbox.Observer.
func (r *Replicator) HandOffsChanged() { r.restartCustody() }

// MailAudited follows the check of the store's summaries after a start.
func (r *Replicator) MailAudited() { r.checkSettled() }

// restartCustody notes the cells for which this relay holds mail, and offers everything anew.
// The relay takes no new mail for other cells, so that list only shrinks until the next roster.
func (r *Replicator) restartCustody() {
	if r.phase == settled {
		r.phase = unsettled
	}
	r.handOffs = r.mail.HandOffs()
	if cell := r.ownHeir(); cell >= 0 {
		r.handOffs[cell] = true
	}
	for _, p := range r.mesh.Peers() {
		r.couriers[p].restart()
	}
	r.checkSettled()
}

// WaitingFor names the relays that keep this one from being settled.
func (r *Replicator) WaitingFor() (names []string) {
	for cell, handingOff := range r.handOffs {
		switch {
		case handingOff && !r.node.Seated() && len(r.unconfirmed(cell)) == 0 && r.onlyOnLostStores(cell):
			// A relay with a seat may be settled while it goes on offering. This one would be destroyed.
			for _, p := range r.mesh.Cell(cell) {
				names = append(names, p.Name())
			}
		case handingOff || cell == r.node.Cell():
			names = append(names, r.unconfirmed(cell)...)
		}
	}
	if len(names) == 0 {
		names = r.lackingAnswers()
	}
	if len(names) == 0 {
		return r.awaitedWitnesses()
	}
	return names
}

// OnLostStores reports whether a removed relay's mail is confirmed, and waits only for a sound store.
func (r *Replicator) OnLostStores() bool {
	for cell, handingOff := range r.handOffs {
		if handingOff && len(r.unconfirmed(cell)) > 0 {
			return false
		}
	}
	return !r.node.Seated() && slices.Contains(r.handOffs, true) && len(r.lackingAnswers())+len(r.awaitedWitnesses()) == 0
}

// checkSettled ends custody of the mail that two of its new owners hold, at least one
// from a sound store. A blob that cannot be read now may be readable later, and must be handed off then.
func (r *Replicator) checkSettled() {
	for cell, handingOff := range r.handOffs {
		if !handingOff {
			continue
		}
		r.recount(cell)
		if len(r.unconfirmed(cell)) <= 1 && !r.onlyOnLostStores(cell) && !r.blobs.ShortFor(cell) && r.mail.Audited() {
			r.handOffs[cell] = false
			r.mail.HandedOff(cell)
		}
	}
	r.tellOwing()
	if r.toldOfDebt && !r.owesOtherCells() {
		r.toldOfDebt = false
		r.tellMatesAgain()
	}
	if r.phase == settled {
		r.checkMended()
	}
	if _, stamped := r.stamps.Current(); !stamped || !r.mail.Audited() || r.phase != unsettled || len(r.WaitingFor()) > 0 {
		return
	}
	r.phase = settled
	r.checkMended()
	r.node.Log.Info("settled", "version", r.node.Version())
	for _, p := range r.mesh.Peers() {
		r.tellIfSettled(p)
	}
}

// tellIfSettled has a removed relay tell the others, who can still say so once it is destroyed. A seated one
// passes on what it has heard to the next cell, which may have been added since.
func (r *Replicator) tellIfSettled(p *mesh.Peer) {
	c, version := r.couriers[p], r.node.Version()
	toNextCell := c.suppliesCards() && !c.toMate() && p.Version() == version
	if r.phase != settled || (r.node.Seated() && !toNextCell) {
		return
	}
	r.showSignedHandOvers(p)
	if p.Send(r.finished(version, false)) && p.Cell() == r.ownHeir() {
		c.askBehind(func(theirs uint64) { c.notedHandOver = min(theirs, version) })
	}
}

// TakeFinished hears that a cellmate has offered all that it holds, or that another relay is settled.
func (r *Replicator) TakeFinished(from *mesh.Contact, f *wire.Finished) {
	key := from.Link().Peer()
	if old := r.node.Removed(key); old != nil && f.Version >= old.Version && !f.LostStore {
		r.noteHandOver(*old)
		r.noteLastWord(*old, f.Mended)
	}
	r.learnMended(key, f.Mended)
	r.learnHandOvers(key, f.HandOvers)
	c := r.couriers[r.mesh.PeerAt(from)]
	if c == nil || !c.toMate() {
		return
	}
	c.heard = *f
	// After answers that did not wait for the disk, the cellmate knows neither what is stored here, nor under which roster.
	if !f.Lacking && r.node.Store.Failing() == nil {
		c.finished = f.Version
	}
	if r.phase == catchingUp && f.Version <= r.node.Version() {
		r.catchUpWith(c.peer.Name(), f)
	}
	r.checkSettled()
}

// hasHandedOver looks at which removal the relay spoke of. One that a thief's roster removed gets its
// seat back, and may be removed again. The first release noted a single byte.
func (r *Replicator) hasHandedOver(old roster.Removed) bool {
	noted := r.node.Store.Get(record.Key(node.FinishedTable, old.Key[:]))
	return len(noted) == 1 || bytes.Equal(noted, record.Numbered(nil, old.Version))
}

// heir is the cell that must have a removed relay's cards before that relay is settled, or -1.
// Every other relay that knows of a revocation may be leaving too, by this roster or the next.
func (r *Replicator) heir(old *roster.Removed) int {
	if old == nil {
		return -1
	}
	current := r.node.Roster()
	if cell := slices.IndexFunc(current.Cells, func(c roster.Cell) bool { return c.Name == old.Cell }); cell >= 0 {
		return cell
	}
	return current.Home(old.Cell)
}

func (r *Replicator) ownHeir() int { return r.heir(r.node.Removed(r.node.Key)) }

// awaits reports whether this relay's cell still waits for a removed relay.
func (r *Replicator) awaits(old roster.Removed) bool {
	done := r.hasHandedOver(old) || !old.Awaited && r.isMended(removalOf(old))
	return r.node.Seated() && r.heir(&old) == r.node.Cell() && !done
}

// AwaitsBurned reports whether a relay that was burned out of this cell may have the only copy of some mail. That is so until
// it has handed over, or the cell has settled before its next burn.
func (r *Replicator) AwaitsBurned() bool {
	return slices.ContainsFunc(r.node.Roster().Removed, func(old roster.Removed) bool {
		return !old.Awaited && old.Cell == r.node.CellName() && r.awaits(old)
	})
}

// remindedAtOnce bounds the dials of one turn, since most removed relays are destroyed and never answer.
const remindedAtOnce = 32

// Remind shows the roster, in turn, to the removed relays that are still waited for. If all the relays that
// one knows were removed with it, nobody else would.
func (r *Replicator) Remind() {
	for _, c := range r.reminded {
		r.mesh.HangUp(c)
	}
	r.reminded = nil
	awaited := slices.DeleteFunc(slices.Clone(r.node.Roster().Removed), func(old roster.Removed) bool { return !r.awaits(old) })
	for range min(len(awaited), remindedAtOnce) {
		r.remindAt = (r.remindAt + 1) % len(awaited)
		old := awaited[r.remindAt]
		r.reminded = append(r.reminded, r.mesh.Dial(host.Route{Key: old.Key, Addresses: old.Addresses}))
	}
}

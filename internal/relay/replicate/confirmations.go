package replicate

import (
	"slices"

	"tideline.example/driftwood/internal/relay/mesh"
)

// A confirmation lasts as long as its link, since a peer that returns may have another store. But a dead link can look
// open for a while, and the second owner may confirm hours after the first. So both are then asked once more. Two answers
// show that they had the mail at the same moment, after which either refills the other.

// A recount is that question, to one owner.
type recount struct{ answered bool }

func (c *courier) forgetConfirmation() { c.confirmed, c.recount = 0, nil }

// hasConfirmed reports whether the peer has said that it has all that it is owed.
func (c *courier) hasConfirmed() bool {
	return c.confirmed == c.node.Version() && !c.owner.blobs.Owes(c.peer)
}

// holds reports whether a peer of another cell has also answered since a second owner said so.
func (c *courier) holds() bool { return c.hasConfirmed() && c.recount != nil && c.recount.answered }

// confirming lists the couriers to a cell whose peers have confirmed.
func (r *Replicator) confirming(cell int) (owners []*courier) {
	for _, p := range r.mesh.Cell(cell) {
		if c := r.couriers[p]; c != nil && c.hasConfirmed() {
			owners = append(owners, c)
		}
	}
	return owners
}

// recount asks all the owners that have confirmed, whenever a second or a third has joined them.
func (r *Replicator) recount(cell int) {
	owners := r.confirming(cell)
	if len(owners) < 2 || !slices.ContainsFunc(owners, func(c *courier) bool { return c.recount == nil }) {
		return
	}
	for _, c := range owners {
		question := new(recount)
		c.recount = question
		if c.peer.Version() != 0 {
			c.askBehind(func(version uint64) {
				question.answered = version == c.confirmed
				r.checkSettled()
			})
		}
	}
}

// unconfirmed names the relays of a cell whose word on this relay's mail is awaited.
func (r *Replicator) unconfirmed(cell int) (names []string) {
	recounting := cell != r.node.Cell() && len(r.confirming(cell)) > 1
	for _, p := range r.mesh.Cell(cell) {
		switch c := r.couriers[p]; {
		case c == nil:
		case !c.hasConfirmed(), recounting && !c.holds(), c.toMate() && c.finished != r.node.Version():
			names = append(names, p.Name())
		}
	}
	return names
}

// onlyOnLostStores reports whether no relay of a cell holds this relay's mail in a sound store.
// A lost store may stand in for a volume that is not mounted, whose return hides all that it took.
func (r *Replicator) onlyOnLostStores(cell int) bool {
	owners := r.mesh.Cell(cell)
	return !slices.ContainsFunc(owners[:], func(p *mesh.Peer) bool {
		c := r.couriers[p]
		return c != nil && c.holds() && !c.onLostStore && !r.blobs.OnLostStore(p)
	})
}

// owesOtherCells reports whether mail or answers that have moved away keep this relay from being settled.
func (r *Replicator) owesOtherCells() bool {
	if r.phase == settled {
		return false
	}
	for cell, handingOff := range r.handOffs {
		owesMail := handingOff && len(r.unconfirmed(cell)) > 0
		owesAnswers := r.answerHeirs[cell] && len(r.copyingAnswersIn(cell)) > 1
		if cell != r.node.Cell() && (owesMail || owesAnswers) {
			return true
		}
	}
	return false
}

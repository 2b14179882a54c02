package replicate

import (
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/timers"
)

// A Custodian hands on the claims and their blobs, beside the rounds of letters. A relay is ready
// without them, but is not settled (rule 19).
type Custodian interface {
	// Restart offers a peer everything anew.
	Restart(*mesh.Peer)
	// Owes reports whether the peer has yet to confirm some of that.
	Owes(*mesh.Peer) bool
	// OnLostStore reports whether the peer has confirmed some from a store that replaces a lost one.
	OnLostStore(*mesh.Peer) bool
	// ShortFor reports whether the relay lacks a blob that it owes to a cell.
	ShortFor(cell int) bool
}

// Include must be called before FollowRoster.
func (r *Replicator) Include(blobs Custodian) { r.blobs = blobs }

// BlobsConfirmed follows the custodian's last confirmation from a peer.
func (r *Replicator) BlobsConfirmed(p *mesh.Peer) {
	c := r.couriers[p]
	if c != nil && c.round == nil && c.told != nil && c.told.Lacking {
		c.startRound()
	}
	r.checkSettled()
}

// OfferAgain follows a peer that lacks the letter of a claim. The queue may be nil.
func (r *Replicator) OfferAgain(p *mesh.Peer, q *mailbox.Queue) {
	c := r.couriers[p]
	if q != nil {
		c.changes.note(wholeOf(q))
	}
	if c.handingOff() && c.round == nil {
		c.next.NoLater(r.node.Host, r.node.Host.Now()+timers.Round, c.startRound)
	}
}

// HasTakenLetters reports whether a peer has confirmed a round under this roster.
func (r *Replicator) HasTakenLetters(p *mesh.Peer) bool {
	return r.couriers[p] != nil && r.couriers[p].confirmed == r.node.Version()
}

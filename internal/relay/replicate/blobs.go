package replicate

import (
	"tideline.example/driftwood/internal/protocol/wire"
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
	// HandOnAcks sends a peer the acks that its cell should have: all, or those of lost phones' claims. It calls done
	// once the last is sent, unless the link or the roster changes first.
	HandOnAcks(p *mesh.Peer, lostOnly bool, done func())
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

// OfferAgain follows a peer that has delivered and forgotten a letter before it took the letter's claim.
func (r *Replicator) OfferAgain(p *mesh.Peer, id wire.SegmentID) {
	r.PeerLacks(p, id)
	if c := r.couriers[p]; c.handingOff() && c.round == nil {
		c.next.NoLater(r.node.Host, r.node.Host.Now()+timers.Round, c.startRound)
	}
}

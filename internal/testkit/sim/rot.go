package sim

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/blobstore"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// rots are the files of one relay that have been spoilt or removed. They excuse it only until it can know.
type rots struct {
	rotten *Relay
	rotted map[string]*rot // by name
	rotAt  time.Time
}

type rot struct {
	removed bool
	foundOn *world.Disk // a backup from before that brings the rot back
}

// lostToRot returns nil unless the relay has a rotten file of the blob, and has yet to find that out.
func (r *Relay) lostToRot(b wire.Blob) *rot {
	n := r.Net
	if n.rotten == nil || r != n.rotten && r != n.rotten.volume {
		return nil
	}
	if file := n.rotted[blobstore.FileName(b)]; file != nil && file.foundOn != r.Disk {
		return file
	}
	return nil
}

// findsRot follows a relay's own word that a file has failed.
func (r *Relay) findsRot(b wire.Blob) {
	if file := r.lostToRot(b); file != nil && r.Up() {
		file.foundOn = r.Disk
	}
}

// mayOverlookRot reports whether a verdict may still count on a rotten file. That has spent the cell's one fault, as a liar
// has. False bytes show only when they are read, but a missing file shows in the next listing.
func (r *Relay) mayOverlookRot(b wire.Blob) bool {
	file := r.lostToRot(b)
	return file != nil && (!file.removed || r.Net.Time().Sub(r.Net.rotAt) < 2*timers.Housekeeping)
}

// excuseRotBeside comes before a relay turns, or loses its disk. The storm has waited until the cell is called safe, but that
// verdict may overlook rot. A blob that only this relay and the rotten one have held has then met two faults.
func (r *Relay) excuseRotBeside() {
	n := r.Net
	if n.rotten == nil || n.rotten == r {
		return
	}
	third := func(other *Relay) bool { return other != r && other != n.rotten && other.Honest() }
	for _, m := range n.Messages {
		for _, c := range n.claimsOf(m) {
			onBoth := slices.Contains(c.on, r) && slices.Contains(c.on, n.rotten)
			if c.owed() && onBoth && n.rotten.mayOverlookRot(c.blob) && !slices.ContainsFunc(c.on, third) {
				c.lostTwice = true
			}
		}
	}
}

// lastCopyRotted reports whether a file rotted that no other relay has left, or ever had and whose sender is gone. Its relay
// rightly says that it lacks it, until the operator writes that off.
func (n *Network) lastCopyRotted() bool {
	return slices.ContainsFunc(n.Messages, func(m *Message) bool {
		senderGone := m.From.Destroyed || m.From.Revoked || m.From.Restored
		return slices.ContainsFunc(n.claimsOf(m), func(c *claim) bool {
			onlyCopy := n.rotted[blobstore.FileName(c.blob)] != nil && slices.Equal(c.ever, []*Relay{n.rotten})
			return !c.acked() && (c.lostTwice || (onlyCopy && senderGone))
		})
	})
}

// waitsForRottenBody reports whether a message, or one before it that has yet to come, has lost its body to rot and a second fault.
func (n *Network) waitsForRottenBody(m *Message) bool {
	for ; m != nil && !m.Received; m = m.after {
		if slices.ContainsFunc(n.claimsOf(m), func(c *claim) bool { return c.file < 0 && c.lostTwice }) {
			return true
		}
	}
	return false
}

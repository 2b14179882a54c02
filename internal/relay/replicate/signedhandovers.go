package replicate

import (
	"crypto/ed25519"

	"tideline.example/driftwood/internal/protocol/curve"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/node"
)

// All who heard of a hand-over may be removed together, and removed relays have no say about others. So a removed relay
// also signs that it has settled, and anyone can pass that on.

func (r *Replicator) handOverText(h wire.HandOver) []byte {
	return record.Numbered([]byte("driftwood/3 hand-over\x00"+r.node.Keeper.Bundle().Fingerprint()), h.Version)
}

func signedHandOverRow(h wire.HandOver) []byte {
	return record.Numbered(record.Key(node.FinishedTable, h.Relay[:]), h.Version)
}

// showSignedHandOvers sends a peer those that this relay has, and its own if it has settled.
func (r *Replicator) showSignedHandOvers(p *mesh.Peer) {
	var frame wire.SignedHandOvers
	for _, h := range r.HandOvers() {
		if sig := r.node.Store.Get(signedHandOverRow(h)); sig != nil {
			frame.Items = append(frame.Items, wire.SignedHandOver{HandOver: h, Sig: wire.Signature(sig)})
		}
	}
	if own := r.node.Removed(r.node.Key); own != nil && r.phase == settled && !r.stamps.Lost() && !r.stamps.Copied() {
		h := handOverOf(*own)
		frame.Items = append(frame.Items, wire.SignedHandOver{HandOver: h, Sig: wire.Signature(ed25519.Sign(r.key, r.handOverText(h)))})
	}
	if frame.Items != nil {
		p.Send(&frame)
	}
}

// TakeSignedHandOvers stops at a false signature, so that a liar's frame costs one check.
func (r *Replicator) TakeSignedHandOvers(from *mesh.Contact, f *wire.SignedHandOvers) {
	if !from.MayHandIn() {
		return
	}
	shown := make(map[wire.HandOver]*wire.Signature)
	for i := range f.Items {
		shown[f.Items[i].HandOver] = &f.Items[i].Sig
	}
	for _, old := range r.node.Roster().Removed {
		h := handOverOf(old)
		sig := shown[h]
		if sig == nil || old.Key == r.node.Key || r.node.Store.Get(signedHandOverRow(h)) != nil {
			continue
		}
		if !curve.Verify(old.Key, r.handOverText(h), sig[:]) {
			return
		}
		r.node.Store.Put(signedHandOverRow(h), sig[:])
		r.noteHandOver(old)
	}
}

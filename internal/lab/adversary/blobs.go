package adversary

import (
	"tideline.example/driftwood/internal/protocol/blob"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
)

// How the modes treat blobs. Tamper, replay, reorder and slow need nothing more: they work on any frame.

// hearBlobs reports whether the liar has dealt with a frame, so that its relay must not see it.
func (a *liar) hearBlobs(l *tapped, f wire.Frame) (swallowed bool) {
	if !a.has(drop) {
		return false
	}
	switch f := f.(type) {
	case *wire.Chunks:
		// It tells the sender that it has what it throws away.
		if l.class == host.Device || l.class == host.Visitor {
			l.Link.Send(&wire.Staged{Handle: f.Handle, Have: f.First + blob.Count(f.Data)})
		}
		return true
	case *wire.Forward:
		offer, isClaim := f.Frame.(*wire.OfferClaim)
		if pair := a.pairs.With(f.Device); isClaim && pair != nil {
			ref := letter.ClaimRef(f.Device, &offer.Claim)
			a.speak(l, &wire.Return{Ticket: f.Ticket, Frame: &wire.ClaimStatus{Claim: ref.ID, State: wire.ClaimHeld, Vouch: a.vouch(pair, a.seat, ref)}})
		}
		return isClaim
	}
	return false
}

// distortBlobs is distort for the frames of blobs and claims.
func (a *liar) distortBlobs(l *tapped, f wire.Frame) wire.Frame {
	hides := a.has(drop | withhold)
	switch f := f.(type) {
	case *wire.Chunks:
		if hides && a.oneIn(2) {
			return nil
		}
		if hides { // it claims to have more, or that the sender has stopped
			return &wire.Chunks{Handle: f.Handle, Have: []int{0, f.Have + 1}[a.IntN(2)]}
		}
	case *wire.ClaimNotice:
		if hides {
			return nil
		}
	default:
		return a.distortCustody(l, f)
	}
	return f
}

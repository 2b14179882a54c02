package adversary

import (
	"tideline.example/driftwood/internal/protocol/blob"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/proof"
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
		if l.class == host.Device {
			l.Link.Send(&wire.Staged{Handle: f.Handle, Have: f.First + blob.Count(f.Data)})
		}
		return true
	case *wire.Forward:
		offer, isClaim := f.Frame.(*wire.OldOfferClaim)
		if pair := a.pairs.With(f.Device); isClaim && pair != nil {
			terms, version := offer.Claim, a.version.Version
			terms.From = f.Device
			vouch := wire.Vouch{Seat: a.seat, Version: version, Proof: pair.OldReceipt(proof.ClaimContent(&terms), version, proof.Stamps{})}
			a.speak(l, &wire.Return{Ticket: f.Ticket, Frame: &wire.OldClaimStatus{Claim: proof.ClaimID(&terms), State: wire.ClaimHeld, Vouch: vouch}})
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
	case *wire.ClaimAck:
		if hides {
			return nil
		}
		f.Missed = f.Missed != a.has(erase)
	case *wire.ClaimManifest, *wire.OldClaimNotice:
		if hides {
			return nil
		}
	case *wire.ClaimHoldings:
		for i := range f.Items {
			if a.has(erase) && a.oneIn(2) {
				f.Items[i].State = wire.ClaimAcked
			} else if a.has(drop | erase) {
				f.Version, f.Items[i].State = l.version, wire.ClaimHeld
			}
		}
	}
	return f
}

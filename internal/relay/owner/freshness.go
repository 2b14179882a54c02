package owner

import (
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/roster"
)

// proveFreshness tells a device which roster this relay holds, and whether it has expired (rule 6).
// The relay must have caught up, since one that has just started from an old disk would vouch for the past.
// So would one that knows of a roster which it has yet to store.
func (o *Owner) proveFreshness(to node.Origin, device roster.Key, f *wire.FreshnessRequest) {
	if !o.replicator.Ready() || f.Cell != o.node.CellName() || o.node.Keeper.NewestRank() > o.node.Version() {
		return
	}
	pair := o.pairs.With(device)
	if pair == nil {
		return
	}
	version, disk := o.node.Version(), o.node.Store
	prove := pair.Freshness
	if o.node.Keeper.SeemsExpired() {
		prove = pair.Expiry
	}
	vouch := wire.Vouch{Seat: o.node.Seat(), Version: version, Proof: prove(f.Nonce, version)}
	proofs := &wire.FreshnessProofs{Request: [2]byte(f.Nonce[:]), Vouches: []wire.Vouch{vouch}}
	if f.Untimed && disk.Unsynced() > 0 && disk.Failing() == nil {
		// It then shares a packet with the receipt for the letter that the request came with.
		disk.Sync(func() { o.Reply(to, proofs) })
	} else {
		o.Reply(to, proofs)
	}
}

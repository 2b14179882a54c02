package relay

import (
	"math"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
)

// Status is what the relay tells anyone who asks.
func (r *Relay) Status() wire.Status {
	n := r.node
	letters, bytes := r.mail.Queued()
	return wire.Status{
		Version:        n.Version(),
		Ready:          r.replicator.Ready(),
		Settled:        r.replicator.Settled(),
		Removed:        !n.Seated() && (n.Removed(n.Key) != nil || !r.mail.Empty()),
		Alarm:          n.Keeper.Alarm() != nil,
		Devices:        int64(r.ingress.Devices()),
		StandsInFor:    int64(r.ingress.Listeners()),
		Queued:         letters,
		QueuedBytes:    bytes,
		CopiedDevices:  int64(r.ingress.Copies()),
		Cards:          int64(r.cards.Stored()),
		Room:           max(min(n.Store.Room(), r.claims.Blobs().Room()), 0),
		WaitingFor:     r.replicator.WaitingFor(),
		OnLostStores:   r.replicator.OnLostStores(),
		Unreachable:    r.mesh.Unreachable(),
		CopyingAnswers: r.replicator.CopyingAnswers(),
		HandOvers:      r.replicator.HandOvers(),
		Mended:         r.replicator.Mended(),
		LostStore:      r.stamps.LastLoss(),
		Copied:         r.stamps.Copied(),
		LacksRecords:   n.Seated() && !r.cards.CompleteOnDisk(),
		LacksCards:     n.Seated() && !r.cards.StockedOnDisk(),
		Spares:         r.countSpares(math.MaxInt),
		OldSpares:      r.countSpares(wire.NewestProtocol - 1),
		Release:        wire.NewestProtocol,
		Clock:          n.Host.Clock().Wall,
	}
}

// LookedStatus is Status once the relay has looked whether its files are still there.
func (r *Relay) LookedStatus(done func(wire.Status)) {
	r.claims.Blobs().Look(func() { done(r.Status()) })
}

// MatesAreSound reports whether both cellmates have said that they have lost nothing.
func (r *Relay) MatesAreSound() bool { return r.replicator.MatesAreSound() }

// AwaitMerge says whether another store of this relay waits to be merged into its own.
func (r *Relay) AwaitMerge(waits bool) { r.stamps.AwaitMerge(waits) }

// answerStatus answers once all that the link sent before is on disk.
func (r *Relay) answerStatus(c *mesh.Contact) {
	r.mesh.Enqueue(c, 0, func(done func()) {
		r.LookedStatus(func(status wire.Status) {
			// The operator's desk keeps stamps too, for when a whole cell goes back together.
			if current, ok := r.stamps.Current(); ok {
				c.Send(&wire.OwnStamp{Stamp: current})
			}
			r.mesh.AnswerOnDisk(c, &status)
			done()
		})
	})
}

// BlobTrouble says why the relay cannot take blobs, or is nil.
func (r *Relay) BlobTrouble() error { return r.claims.Blobs().Trouble() }

package owner

import (
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/roster"
)

// Receipts and acks wait for the disk, and a sender's window waits for them. So an owner whose disk has stalled says that it has
// each further letter, which it pushes all the same. While the disk keeps up, that costs no frame.

// A syncWatch times one of the syncs that receipts wait for.
type syncWatch struct {
	waiting bool
	since   time.Duration
	took    time.Duration // the last
}

func (w *syncWatch) isStalled(now time.Duration) bool {
	return w.took >= timers.StalledSync || w.waiting && now-w.since >= timers.StalledSync
}

// tellIfSyncing is for a letter whose receipt or answer has begun to wait.
func (o *Owner) tellIfSyncing(to node.Origin, device roster.Key, ref wire.Ref) {
	w, now := &o.sync, o.node.Host.Now()
	if !w.waiting {
		w.waiting, w.since = true, now
		o.node.Store.Sync(func() { w.waiting, w.took = false, o.node.Host.Now()-w.since })
	}
	if !w.isStalled(now) || o.node.Store.Failing() != nil || to.IsCarried() {
		return
	}
	pair := o.pairs.With(device)
	if pair == nil {
		return
	}
	word := &wire.Syncing{Ticket: to.Ticket, Ref: ref, Seat: o.node.Seat(), Tag: pair.SyncingTag(ref)}
	if to.Entry == nil {
		o.local(to.Ticket, word)
	} else if to.Entry.Backlog() < mesh.MostBacklog {
		to.Entry.Send(word)
	}
}

package answersync

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/timers"
)

// An ack that comes after its key has ended counts only on both cellmates' word. They must give that while they can, or the
// mail would go to the next phone as soon as one of them failed. So this relay goes through their shards without an offer.
type recount struct {
	mailbox.NoObserver
	syncer *Syncer
	shards []wire.Shard
	alarm  host.Alarm
}

// AnswerChanged implements mailbox.Observer. One witness is no reason to wait: the other cellmate may make no offer for ten minutes.
func (r *recount) AnswerChanged(k mailbox.Kept) {
	s, a := r.syncer, &k.Answer
	if k.Counts || a.Kind != wire.Acked || k.Under == mailbox.Pinned || !s.cards.View(a.To).Gone(a.ToKey) {
		return
	}
	if shard := shardOf(k.Under, a.To); !slices.Contains(r.shards, shard) {
		r.shards = append(r.shards, shard)
	}
	r.alarm.NoLater(s.node.Host, s.node.Host.Now()+timers.Round, r.ask)
}

// ask leaves out a cellmate whose link has ended, since that offers everything on its next.
func (r *recount) ask() {
	s := r.syncer
	for _, from := range s.sources {
		if from.link.Closed() || !s.isCellmate(from) {
			continue
		}
		for _, shard := range r.shards {
			if !slices.ContainsFunc(from.pending, func(offered wire.ShardDigest) bool { return offered.Shard == shard }) {
				from.pending = append(from.pending, wire.ShardDigest{Shard: shard, Digest: unhashed})
			}
		}
		s.advance(from)
	}
	r.shards = nil
}

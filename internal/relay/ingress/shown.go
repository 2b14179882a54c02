package ingress

import (
	"crypto/sha256"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/timers"
)

// A showing is some records of one name, passed to one session.
type showing struct {
	ticket  uint64
	records [sha256.Size]byte
}

// isNews reports whether an owner's checked answer is worth the device's link. Each of three owners
// shows a revocation for every letter that a sender offers, which is many times the offer's bytes. A look-up's first answer always is.
func (s *session) isNews(from *mesh.Peer, f *wire.Cards) bool {
	g, asked := s.in.gathering.Get(lookupKey(s.ticket, string(card.NameIn(f.Cards[0]))))
	isFirst := asked && g.asking != nil && s.in.takeCard(g.asking, from)
	key, now := showing{s.ticket, sha256.Sum256(wire.Marshal(nil, f))}, s.in.node.Host.Now()
	if at, shown := s.in.shown.Get(key); shown && !isFirst && now-at < timers.SameRecords {
		return false
	}
	s.in.shown.Put(key, now)
	return true
}

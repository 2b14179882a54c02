package ingress

import (
	"crypto/sha256"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/timers"
)

// A showing is some records of one name, passed to one session.
type showing struct {
	ticket  uint64
	records [sha256.Size]byte
}

// isNews reports whether an owner's checked answer is worth the device's link. Each of three owners
// shows a revocation for every letter that a sender offers, which is many times the offer's bytes.
func (s *session) isNews(f *wire.Cards) bool {
	if _, asked := s.in.gathering.Get(lookupKey(s.ticket, string(card.NameIn(f.Cards[0])))); asked {
		return true
	}
	key, now := showing{s.ticket, sha256.Sum256(wire.Marshal(nil, f))}, s.in.node.Host.Now()
	if at, shown := s.in.shown.Get(key); shown && now-at < timers.SameRecords {
		return false
	}
	s.in.shown.Put(key, now)
	return true
}

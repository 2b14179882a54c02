package ingress

import (
	"hash/maphash"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
)

// All three owners return the answers to an offer, a claim or a late copy, and the sender needs each once. For a post to many,
// the others would be a third of all that its downlink carries.

const (
	rememberedAnswers = 1 << 10
	// sameAnswer is shorter than any wait before something is offered again.
	sameAnswer = time.Second / 2
)

// A passedAnswer is hashed whole, so that a forged one cannot stand in for the true one.
type passedAnswer struct {
	ticket uint64
	answer wire.Answer
}

var answerSeed = maphash.MakeSeed()

// isFirst reports whether the device has not just been passed this answer.
func (s *session) isFirst(a *wire.Answer) bool {
	key, now := maphash.Comparable(answerSeed, passedAnswer{s.ticket, *a}), s.in.node.Host.Now()
	if at, passed := s.in.passed.Get(key); passed && now-at < sameAnswer {
		return false
	}
	s.in.passed.Put(key, now)
	return true
}

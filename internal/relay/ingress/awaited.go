package ingress

import (
	"hash/crc32"
	"slices"

	"tideline.example/driftwood/internal/platform/recent"
)

// A device that is told that a name has no device asks again only hours later. So the relay remembers
// the question for as long as the session lasts, and answers it again when the name's card changes.
// Each session has its own list, so that no device's questions push out another's.

const (
	// mostAwaited is more than the longest list of recipients. Past it a session's oldest names are forgotten.
	mostAwaited = 1 << 16
	// Once all sessions together await allAwaited names, only those with fewer than fewAwaited may add any.
	allAwaited = 1 << 21
	fewAwaited = 32
)

// awaitedName is short, since two names that share one cost only a needless answer.
func awaitedName(name string) uint32 { return crc32.ChecksumIEEE([]byte(name)) }

// await remembers a session's look-up of a name that has no device.
func (s *session) await(name string) {
	if s.awaited == nil {
		s.awaited = recent.New[uint32, struct{}](mostAwaited)
		s.in.awaiting = append(s.in.awaiting, s)
	}
	before := s.awaited.Len()
	if before < fewAwaited || s.in.awaitedNames < allAwaited {
		s.awaited.Put(awaitedName(name), struct{}{})
		s.in.awaitedNames += s.awaited.Len() - before
	}
}

func (s *session) stopAwaiting() {
	if s.awaited != nil {
		s.in.awaitedNames -= s.awaited.Len()
		s.awaited, s.in.awaiting = nil, slices.DeleteFunc(slices.Clone(s.in.awaiting), func(other *session) bool { return other == s })
	}
}

// answerAwaited follows a change to a name's card. The question stays open, since a relay that is
// catching up may learn of a revoked card before it learns of the revocation.
func (in *Ingress) answerAwaited(name string) {
	for _, s := range in.awaiting {
		if s.awaited.Has(awaitedName(name)) && in.cards.View(name).Holder != nil {
			s.contact.Send(in.cards.Answer(name))
		}
	}
}

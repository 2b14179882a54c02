package ingress

import (
	"hash/crc32"
	"slices"

	"tideline.example/driftwood/internal/platform/recent"
)

// A device that is told that a name has no device asks again only hours later. So the relay remembers
// the question for as long as the session lasts, and answers it again when the name's card changes.
// Each session has its own list, so that no device's questions push out another's.

// mostAwaited is more than the longest list of recipients. Past it a session's oldest names are forgotten.
const mostAwaited = 1 << 16

// allAwaited bounds the names of all sessions together. Only tests change it.
var allAwaited = 1 << 21

// awaitedName is short, since two names that share one cost only a needless answer.
func awaitedName(name string) uint32 { return crc32.ChecksumIEEE([]byte(name)) }

// await remembers a session's look-up of a name, if that has no device.
func (s *session) await(name string) {
	if s.in.cards.View(name).Holder != nil {
		return
	}
	s.in.cards.Want(name)
	if s.awaited == nil {
		s.awaited = recent.New[uint32, struct{}](mostAwaited)
		s.in.awaiting = append(s.in.awaiting, s)
	}
	before := s.awaited.Len()
	s.awaited.Put(awaitedName(name), struct{}{})
	s.in.awaitedNames += s.awaited.Len() - before
	if s.in.awaitedNames > allAwaited {
		s.in.closeMostAwaiting()
	}
}

// closeMostAwaiting hangs up on the session with the longest list. Its device then knows that it must ask again.
func (in *Ingress) closeMostAwaiting() {
	s := slices.MaxFunc(in.awaiting, func(a, b *session) int { return a.awaited.Len() - b.awaited.Len() })
	in.node.Log.Warn("devices await too many names that nobody has, so a link is closed", "device", s.card.Name)
	s.stopAwaiting()
	in.node.Host.After(0, func() { in.mesh.HangUp(s.contact) }) // the gate may be serving it now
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

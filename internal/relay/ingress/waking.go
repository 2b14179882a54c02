package ingress

import "tideline.example/driftwood/internal/protocol/wire"

// mostWishes bounds the answers that wait for the disk on one link.
const mostWishes = 8

func (s *session) takeWake(f *wire.Wake) {
	if s.carried || s.wishes == mostWishes {
		return
	}
	answer := &wire.Wake{Tag: f.Tag, Rejected: s.in.wakes.HasRejected(s.address(), f)}
	if answer.Rejected || s.in.wakes.Take(s.address(), f) {
		s.wishes++
		s.in.node.Store.Sync(func() {
			s.wishes--
			s.Tell(answer)
		})
	}
}

package ingress

import "tideline.example/driftwood/internal/protocol/wire"

// beat starts the session's heartbeat afresh. It lets the device tell a quiet link from a dead one
// with one packet, where asking would take two.
func (s *session) beat() {
	s.beatAt = s.in.node.Host.Now()
	s.heartbeat.Stop()
	s.scheduleBeat()
}

// scheduleBeat also follows a Prefer, since the device expects a shorter period at once.
func (s *session) scheduleBeat() {
	s.heartbeat.NoLater(s.in.node.Host, s.beatAt+s.prefer.Heartbeat(), func() {
		s.contact.Send(&wire.Ping{Backlog: s.feed.Backlogged()})
		s.beat()
	})
}

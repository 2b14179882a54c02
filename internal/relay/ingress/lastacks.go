package ingress

import (
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/timers"
)

// showLastAcks tells a restored device how far it had acknowledged a name's mail.
func (s *session) showLastAcks(name string) {
	answer := &wire.LastAcks{From: name}
	acked := s.in.mail.LastAcked(addressOf(s.card), name)
	for _, seg := range acked[max(len(acked)-wire.MaxLastAcks, 0):] {
		answer.Acks = append(answer.Acks, wire.Have{Holding: wire.Holding{Ack: seg.Ack()}, Opening: seg.ReadOpening()})
	}
	s.contact.Send(answer)
}

// showSenders is rationed, since it sorts all of a mailbox's senders. The device asks again.
func (s *session) showSenders(f *wire.OldSenders) {
	if s.surveys.Take(s.in.node.Host.Now(), timers.SendersPage, 4) {
		s.contact.Send(&wire.OldSenders{Stranded: f.Stranded, After: f.After, Items: s.in.mail.Senders(addressOf(s.card), f)})
	}
}

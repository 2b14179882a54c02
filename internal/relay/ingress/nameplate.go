package ingress

import "tideline.example/driftwood/internal/protocol/wire"

// giveNameplate sends the device the nameplate that counts, unless it has that. This may be older than its own, if that was a thief's.
func (s *session) giveNameplate() {
	if record := s.in.cards.View(s.card.Name).Nameplate(s.key); record != nil && !record.Terms().Signed.Equal(s.named) {
		s.named = record.Terms().Signed
		s.contact.Send(&wire.Cards{Cards: [][]byte{record.Bytes()}})
	}
}

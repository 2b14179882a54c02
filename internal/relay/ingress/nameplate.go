package ingress

import "tideline.example/driftwood/internal/protocol/wire"

// giveNameplate sends the device a newer display name than it has.
func (s *session) giveNameplate() {
	if record := s.in.cards.View(s.card.Name).Nameplate(s.key); record != nil && record.Terms().Signed.After(s.named) {
		s.named = record.Terms().Signed
		s.contact.Send(&wire.Cards{Cards: [][]byte{record.Bytes()}})
	}
}

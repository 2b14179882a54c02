package teams

import (
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/team"
)

// A list comes with its signer's card, and its stamp has that card's serial. The card becomes void when its enroller
// is dropped, and serials start again once every enroller is disowned. So a stamp counts only while a card proves it.

// behind reports whether a list with the stamp may replace the one held. Any may, if that one is
// unproven: a thief could have given it any serial.
func (s *Set) behind(h *held, stamp team.Stamp) bool {
	return h.state != report.Left && (stamp.After(h.ref.Stamp) || stamp != h.ref.Stamp && stamp.Serial > 0 && s.unproven(h))
}

// replaces is behind for a list that is at hand. The lists of one key go by their versions, whatever its serials were.
func (s *Set) replaces(list *team.List, h *held) bool {
	return s.behind(h, list.Stamp) && !(h.signedBy(list.Card.Key) && list.Stamp.Version < h.ref.Stamp.Version)
}

// invitesBack is for a removed member, who has no list with which to show a restored manager a later stamp. The
// manager's own mail comes in order, so it counts whatever the lost phone's clock was.
func (s *Set) invitesBack(from string, list *team.List, h *held) bool {
	return h.state == report.Removed && from == list.Manager && !list.Farewell && list.Stamp.Serial == h.ref.Stamp.Serial
}

func (s *Set) unproven(h *held) bool {
	if h.list == nil {
		// The row has no card, but a serial above the manager's present one is from before a disowning.
		present := s.cards.Usable(h.ref.Manager)
		return present != nil && present.Serial < h.ref.Stamp.Serial
	}
	return s.hasVoidCard(h.list) && s.renewedCard(h.list) == nil
}

func (s *Set) hasVoidCard(list *team.List) bool {
	return list.Card.Standing(s.env.Roster()) == card.Void
}

// renewedCard is the manager's present card, if it proves the list as well as the one that came with it.
func (s *Set) renewedCard(list *team.List) *card.Card {
	if c := s.cards.Usable(list.Manager); c != nil && c.Key == list.Card.Key && c.Serial >= list.Stamp.Serial {
		return c
	}
	return nil
}

// proven reports whether the manager signed a list. A card may have become void while its list waited on the
// relays. The list then counts as the manager's own mail, if that key still holds the name or signed the list that
// is held: its adopted card may be yet to come.
func (s *Set) proven(from string, list *team.List) bool {
	if from != list.Manager || !s.hasVoidCard(list) {
		return list.Verify(s.env.Roster()) == nil
	}
	present := s.cards.Usable(from)
	known := present != nil && present.Key == list.Card.Key || s.get(list.ID).signedBy(list.Card.Key)
	return known && list.VerifySignature(s.env.Roster().Network) == nil
}

// signAgain sends out a list of this device's own that no card proves any longer, and reports whether it did. The
// version stays, so a manager that has gone back undoes no later change.
func (s *Set) signAgain(h *held) bool {
	own := s.cards.Own()
	if h.ref.Manager != s.self() || !h.signedBy(own.Key) || h.overrules || !s.unproven(h) || own.Standing(s.env.Roster()) == card.Void {
		return false
	}
	_, err := s.publish(h, h.list.Members, team.Stamp{Serial: own.Serial, Version: h.ref.Stamp.Version})
	return err == nil
}

package mailstore

import (
	"cmp"
	"slices"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/relay/cards"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/roster"
)

// A sender is a device key that has mail here.
type sender struct {
	number   uint32
	card     *card.Card // proves the key, even after the device is revoked
	void     bool       // its enroller is disowned: its mail stays in custody, and no recipient would take it
	unproven bool       // and no past roster lists that enroller, so no relay would take it either
	ended    bool       // it is void, or has lost its name
	waiting  usage      // in mailboxes that are not set aside
	aside    usage
}

// A senderKey has the name too, since a device can have its key enrolled under two.
type senderKey struct {
	name string
	key  roster.Key
}

func senderOn(c *card.Card) senderKey { return senderKey{c.Name, c.Key} }

// senderFor takes a verified card.
func (s *Store) senderFor(c *card.Card) *sender {
	from := s.senders[senderOn(c)]
	if from == nil {
		// The card that came with the mail may be from an enroller that is on its way out.
		from = s.addSender(cmp.Or(s.cards.View(c.Name).Proof(c.Key), c))
		s.saveSender(from)
	}
	return from
}

// loadSenders also gives their cards to the directory. The first release kept a replaced phone's
// card nowhere else, and a desk must find it in order to adopt that phone's mail.
func (s *Store) loadSenders() error {
	var stored []*card.Card
	err := cards.EachStored(s.node, node.SenderTable, func(c *card.Card) { stored = append(stored, c) })
	for _, c := range stored {
		s.cards.Keep(c)
		s.reviewSender(s.addSender(c))
	}
	return err
}

func (s *Store) addSender(c *card.Card) *sender {
	from := &sender{card: c}
	s.senders[senderOn(c)], from.number = from, s.senderNumbers.add(from)
	s.namedSenders[c.Name] = append(s.namedSenders[c.Name], from)
	s.judgeSender(from)
	return from
}

func (s *Store) judgeSender(from *sender) {
	from.void, from.unproven = from.card.Standing(s.node.Roster()) == card.Void, !s.cards.Provable(from.card)
	s.judgeEnd(from)
}

// judgeEnd also moves the sender's mail out of its mailboxes' quotas, or back.
func (s *Store) judgeEnd(from *sender) {
	ended := from.void || s.cards.View(from.card.Name).Excludes(from.card.KeyID())
	if ended == from.ended {
		return
	}
	from.ended = ended
	for _, st := range s.waitingFrom(from) {
		if ended {
			st.to.ended += st.bytes
		} else {
			st.to.ended -= st.bytes
		}
	}
}

// reviewSender looks for a better proof of a sender whose enroller is not active.
func (s *Store) reviewSender(from *sender) {
	if from.card.Standing(s.node.Roster()) != card.Active {
		from.card = cmp.Or(s.cards.View(from.card.Name).Proof(from.card.Key), from.card)
	}
	s.judgeSender(from)
}

// FollowEnrollers finds out whose mail can still be delivered, after the roster's enrollers change.
func (s *Store) FollowEnrollers() {
	for _, from := range s.senders {
		s.reviewSender(from)
	}
	s.sharingChanged()
}

// FollowPastRoster resumes the custody of mail that can be checked again.
func (s *Store) FollowPastRoster() {
	revived := make(map[uint32]bool)
	for _, from := range s.senders {
		if from.unproven && s.cards.Provable(from.card) {
			from.unproven, revived[from.number] = false, true
		}
	}
	if len(revived) > 0 {
		s.handOffAgain(func(sender uint32) bool { return revived[sender] })
	}
}

// renewSender follows a new record of a sender's key, which keeps its saved mail deliverable if the
// old enroller goes.
func (s *Store) renewSender(c *card.Card) {
	from := s.senders[senderOn(c)]
	if from == nil {
		return
	}
	proof := s.cards.View(c.Name).Proof(c.Key)
	if proof == nil || proof.Sig == from.card.Sig {
		return
	}
	was := *from
	from.card = proof
	s.judgeSender(from)
	s.saveSender(from)
	if was.unproven {
		s.handOffAgain(func(sender uint32) bool { return sender == from.number })
	}
	if was.void {
		s.resumeDelivery(from)
	}
}

// waitingFrom looks only at the streams that are awake, since one that holds letters always is.
func (s *Store) waitingFrom(from *sender) (waiting []*Stream) {
	if from.waiting.bytes+from.aside.bytes == 0 {
		return nil
	}
	for number := range s.awake.count {
		if st := *s.awake.at(number); st != nil && st.from == from {
			waiting = append(waiting, st)
		}
	}
	slices.SortFunc(waiting, func(a, b *Stream) int { return cmp.Compare(a.slot, b.slot) })
	return waiting
}

func (s *Store) resumeDelivery(from *sender) {
	for _, st := range s.waitingFrom(from) {
		if st.to.reader != nil {
			st.to.reader.Resume(st)
		}
	}
}

// handOffAgain takes up the mail of some senders that stayed behind when its mailbox moved,
// because no new owner could check it.
func (s *Store) handOffAgain(of func(sender uint32) bool) {
	s.sharingChanged()
	leftBehind := false
	for row := range s.tree.All {
		if m := s.pairAt(row.slot).to; of(row.sender) && !m.Owned() && !m.lost() {
			m.setAside(nil)
			leftBehind = true
		}
	}
	if leftBehind {
		s.observer.HandOffsChanged()
	}
}

package mailbox

import (
	"cmp"
	"maps"
	"slices"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/cards"
	"tideline.example/driftwood/internal/relay/node"
)

// A sender is a device key that has sent mail here under one name.
type sender struct {
	id       wire.KeyID
	card     *card.Card // proves the key, even after the device is revoked
	void     bool       // its enroller is disowned: its mail stays in custody, and no recipient would take it
	unproven bool       // and no past roster lists that enroller, so no relay would take it either
	ended    bool       // it is void, or has lost its name
	forged   bool       // it has tagged a false signature
	claims   bool       // its card has been needed for a claim in this run

	queues  []*Queue // those in which it has letters, in no order
	waiting usage    // in mailboxes that are not set aside
	aside   usage
}

func (s *Store) sender(name string, key wire.KeyID) *sender {
	for _, from := range s.senders[name] {
		if from.id == key {
			return from
		}
	}
	return nil
}

// EndsOf returns the records by which a letter's sender has lost its name, or nil. Its recipient may have been away when they were signed.
func (s *Store) EndsOf(e Entry) (ends [][]byte) {
	if !e.from.ended || e.from.void {
		return nil
	}
	for _, c := range s.cards.View(e.from.card.Name).Summary(wire.KeyID{}) {
		ends = append(ends, c.Bytes())
	}
	return ends[:min(len(ends), wire.MaxEnds)]
}

// SenderEnded reports whether the letter's key can send no more.
func (e Entry) SenderEnded() bool { return e.from.ended }

// SenderCard is the card that proves a key's mail, or nil if the store has none.
func (s *Store) SenderCard(name string, key wire.KeyID) *card.Card {
	if from := s.sender(name, key); from != nil {
		return from.card
	}
	return nil
}

// KeepSender stores a verified card as the proof of its key's mail, unless the store has one. SenderCard then returns it.
func (s *Store) KeepSender(c *card.Card) { s.senderFor(c) }

// RetainSender keeps a key's card for the rest of this run, since a claim needs it.
func (s *Store) RetainSender(name string, key wire.KeyID) {
	if from := s.sender(name, key); from != nil {
		from.claims = true
	}
}

// Unproven reports whether no other relay could check the mail of a key that has sent some here.
func (s *Store) Unproven(name string, key wire.KeyID) bool {
	from := s.sender(name, key)
	return from != nil && from.unproven
}

// senderFor takes a verified card.
func (s *Store) senderFor(c *card.Card) *sender {
	from := s.sender(c.Name, c.KeyID())
	if from == nil {
		// The card that came with the mail may be from an enroller that is on its way out.
		from = s.addSender(cmp.Or(s.cards.View(c.Name).Proof(c.Key), c))
		s.saveSender(from)
	}
	return from
}

func (from *sender) row() []byte {
	return append(record.Key(node.SenderTable, from.card.Key[:]), from.card.Name...)
}

func (s *Store) saveSender(from *sender) { s.node.Store.Put(from.row(), from.card.Bytes()) }

// forgetIdleSenders keeps memory from growing with all who have ever written to the cell. It waits until there are many,
// since most write again.
func (s *Store) forgetIdleSenders() {
	if len(s.senders) <= s.busySenders+s.limits.idleSenders || !s.Audited() {
		return
	}
	busy := make(map[string][]*sender)
	s.eachSender(func(from *sender) {
		if len(from.queues) > 0 || from.claims {
			busy[from.card.Name] = append(busy[from.card.Name], from)
		} else {
			s.node.Store.Delete(from.row())
		}
	})
	s.senders, s.busySenders = busy, len(busy)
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
	from := &sender{id: c.KeyID(), card: c}
	s.senders[c.Name] = append(s.senders[c.Name], from)
	s.judgeSender(from)
	return from
}

// judgeSender works out what follows from a sender's card.
func (s *Store) judgeSender(from *sender) {
	from.void = from.card.Standing(s.node.Roster()) == card.Void
	if from.card.Standing(s.node.Roster()) != card.Active {
		s.cards.Need(from.card.Name)
	}
	s.judgeEnd(from)
	if unproven := !s.cards.Provable(from.card); unproven != from.unproven {
		from.unproven = unproven
		for _, q := range from.queues {
			q.changed()
		}
	}
}

// judgeEnd also moves the sender's mail out of its mailboxes' quotas, or back.
func (s *Store) judgeEnd(from *sender) {
	ended := from.void || s.cards.View(from.card.Name).Excludes(from.id)
	if ended == from.ended {
		return
	}
	from.ended = ended
	for _, q := range from.queues {
		switch own := q.shareOf(from); {
		case q.refused:
		case ended:
			q.to.ended += own.bytes
			q.to.converted -= own.converted.bytes
		default:
			q.to.ended -= own.bytes
			q.to.converted += own.converted.bytes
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

// eachSender goes by name, so that a simulation replays exactly.
func (s *Store) eachSender(visit func(*sender)) {
	s.AgeAll()
	for _, name := range slices.Sorted(maps.Keys(s.senders)) {
		for _, from := range s.senders[name] {
			visit(from)
		}
	}
}

// FollowEnrollers finds out whose mail can still be delivered, after the roster's enrollers change.
func (s *Store) FollowEnrollers() {
	s.eachSender(func(from *sender) {
		wasVoid := from.void
		s.reviewSender(from)
		if wasVoid && !from.void {
			from.resumeDelivery()
		}
	})
	s.sharingChanged()
}

// FollowPastRoster resumes the custody of mail that can be checked again.
func (s *Store) FollowPastRoster() {
	var revived []*sender
	s.eachSender(func(from *sender) {
		if from.unproven && s.cards.Provable(from.card) {
			s.judgeSender(from)
			revived = append(revived, from)
		}
	})
	s.handOffAgain(revived...)
}

// renewSender follows a new record of a sender's key, which keeps its saved mail deliverable if the
// old enroller goes.
func (s *Store) renewSender(c *card.Card) {
	from := s.sender(c.Name, c.KeyID())
	if from == nil {
		return
	}
	proof := s.cards.View(c.Name).Proof(from.card.Key)
	if proof == nil || proof.Sig == from.card.Sig {
		return
	}
	wasUnproven, wasVoid := from.unproven, from.void
	from.card = proof
	s.judgeSender(from)
	s.saveSender(from)
	if wasUnproven {
		s.handOffAgain(from)
	}
	if wasVoid {
		from.resumeDelivery()
	}
}

func (from *sender) resumeDelivery() {
	for _, q := range from.queues {
		if q.to.reader != nil && !q.refused {
			q.to.reader.Resume(q)
		}
	}
}

// handOffAgain takes up the mail of some senders that stayed behind when its mailbox moved,
// because no new owner could check it.
func (s *Store) handOffAgain(senders ...*sender) {
	leftBehind := false
	for _, from := range senders {
		for _, q := range from.queues {
			if !q.to.Owned() && !q.to.Lost() {
				q.to.setAside(nil)
				leftBehind = true
			}
		}
	}
	if len(senders) > 0 {
		s.sharingChanged()
	}
	if leftBehind {
		s.handOffsChanged()
	}
}

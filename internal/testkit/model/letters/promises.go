package letters

import (
	"strings"

	"tideline.example/driftwood/internal/testkit/model/search"
)

type (
	fault = search.Fault
	step  = search.Step
)

// Broken promises.
const (
	lost      fault = "LOST: a saved message never arrives"
	stuck     fault = "STUCK: a living sender's message is never delivered"
	repeated  fault = "REPEATED"
	reordered fault = "REORDERED"
	unmarked  fault = "UNMARKED: out of order, and not marked late"
	falseLate fault = "FALSE LATE"
	invented  fault = "INVENTED: delivered, but never shown"
)

// Limits. Each is allowed only in the circumstances that judge gives.
const (
	repeatUnheard  fault = "limit: a repeat whose ack had not reached the owners"
	repeatUnasked  fault = "limit: a repeat while an owner is out of reach"
	repeatUnseen   fault = "limit: a repeat with no sign that the phone went back, or that its sender runs twice"
	lateUnseen     fault = "limit: a lost store's mail comes late, behind what its copy sealed before it saw a sign"
	lateUnasked    fault = "limit: another store's mail comes late while an owner is out of reach"
	lateExcused    fault = "limit: mail that was refused, or cancelled after a backup, comes late"
	lateNeedlessly fault = "limit: marked late though in order, after both ends went back"
	goneWithTheKey fault = "limit: mail for a lost phone, whose sender is gone"
)

func isLimit(f fault) bool { return strings.HasPrefix(string(f), "limit") }

// judge looks at a message that the recipient is about to show.
func (m *model) judge(s *state, l letter, late bool, v visit) fault {
	message, away := l.message, v.away[0] || v.away[1]
	if s.shown.has(message) {
		s.happened |= repeatShown
		known := s.owed.has(message) || s.key == 1 && s.owners[0].counted.has(message) && s.owners[1].counted.has(message)
		switch {
		case s.inbox.shown.has(message):
			return repeated
		case known && s.happened&phoneUnaware != 0, known && m.twins && !l.again && l.date > s.inbox.wary:
			return repeatUnseen
		case known && !away:
			return repeated
		case known:
			return repeatUnasked
		}
		return repeatUnheard
	}
	var worst fault
	leftLater, unseen := false, s.happened&senderWasUnaware != 0
	for other := range uint8(messages) {
		if !s.shown.has(other) {
			continue
		}
		leftLater = leftLater || firstLetter(s, other) > firstLetter(s, message)
		same, across := s.sameStore[other].has(message), s.lostStore[other].has(message)
		switch {
		case !same && !across:
		case s.excused.has(message) && late:
			worst = lateExcused
		case same && !s.excused.has(message), !m.outOfReach && !unseen && !s.excused.has(message):
			return reordered
		case !late && s.inbox.shown.has(other) && !m.cannotTell(s, message):
			return unmarked
		case !s.excused.has(message) && unseen:
			worst = lateUnseen
		case !s.excused.has(message):
			worst = lateUnasked
		}
	}
	if late && !leftLater && worst == "" && !m.twins && s.excused == 0 && s.happened&repeatShown == 0 {
		if s.happened&senderCopied != 0 && s.happened&phoneRestored != 0 {
			return lateNeedlessly
		}
		if s.happened&senderCopied != 0 && m.wrongDate == fast {
			return lateByAClock
		}
		return falseLate
	}
	return worst
}

// cannotTell is the rest of limit 4. A message that one copy of the sender cancelled, or that a lost store of the
// recipient passed over, may be sealed later by another copy. Nothing is then left to show that it is late.
func (m *model) cannotTell(s *state, message uint8) bool {
	bothWentBack := s.happened&senderCopied != 0 && s.happened&phoneRestored != 0
	return s.excused.has(message) && (m.cancel || bothWentBack)
}

func firstLetter(s *state, message uint8) uint8 {
	for l := range s.count {
		if s.letters[l].message == message && s.letters[l].kind != garbage {
			return l
		}
	}
	return none
}

// heals tests a state twice. The liar falls silent, all that is in flight is lost, and the honest parties go on.
// With every sender destroyed, all saved mail must arrive. With the senders alive, all theirs must be delivered.
func (m *model) heals(from *state) fault {
	if from.saved&^from.shown != 0 {
		s := *from
		s.outboxes[0].live, s.outboxes[1].live = false, false
		if f := m.settle(&s); f != "" {
			return f
		}
		if from.saved&^s.shown != 0 {
			return lost
		}
	}
	if owes(from) {
		s := *from
		if f := m.settle(&s); f != "" {
			return f
		}
		if owes(&s) {
			return stuck
		}
	}
	return ""
}

func owes(s *state) bool {
	return s.outboxes[0].live && s.outboxes[0].undelivered() != 0 || s.outboxes[1].live && s.outboxes[1].undelivered() != 0
}

// settle runs the honest parties until nothing changes.
func (m *model) settle(s *state) (broken fault) {
	note := func(f fault) {
		if f != "" && !isLimit(f) && broken == "" {
			broken = f
		}
	}
	// Unless a store has gone back, a living sender must repair a refusal without the recipient's wait ending.
	mayWait, waited := !owes(s) || s.happened&(senderCopied|phoneRestored) != 0, false
	for broken == "" && (owes(s) || s.saved&^s.shown != 0) {
		before := *s
		for i := range s.outboxes {
			if o := &s.outboxes[i]; o.live {
				m.resend(s, o, note)
			}
		}
		for seat := range s.owners {
			m.handOn(s, &s.former[0], &s.owners[seat])
			m.handOn(s, &s.former[1], &s.owners[seat])
			m.handOn(s, &s.owners[1-seat], &s.owners[seat])
		}
		m.believe(s, s.owners[0].acks[s.key]|s.owners[1].acks[s.key])
		for l := range s.count {
			if (s.owners[0].held | s.owners[1].held).has(l) {
				note(m.receive(s, l, visit{waited: waited}))
				m.answerOwners(s, l)
			}
		}
		if *s == before && (waited || !mayWait) {
			break
		}
		waited = *s == before
	}
	return broken
}

func (m *model) resend(s *state, o *outbox, note func(fault)) {
	m.learnKey(s, o)
	if o.wrongDate != 0 && m.wrongDate != 0 {
		o.learnTime()
	}
	m.saveBody(s, o)
	for message := range uint8(messages) {
		l := o.letter[message]
		if o.undelivered().has(message) && l != none && s.letters[l].key == s.key && m.has(sealIfRefused) &&
			(s.owners[0].refusals | s.owners[1].refusals).has(l) {
			m.seal(s, o, message, sound)
		}
	}
	for message := m.nextToSeal(s, o); message != none; message = m.nextToSeal(s, o) {
		m.seal(s, o, message, sound)
	}
	for message := range uint8(messages) {
		for seat := 0; seat < 2 && o.live && o.undelivered().has(message); seat++ {
			l, owner := o.letter[message], &s.owners[seat]
			if l == none {
				break // it waits for a body
			}
			if after := s.letters[l].after; after < s.count && (o.delivered &^ o.covered).has(s.letters[after].message) && m.has(senderKeepsAck) {
				m.storeAck(s, owner, m.idOf(s, after), s.letters[after].key)
			}
			m.store(s, owner, l)
			if owner.acks[s.key].has(m.id(s, message)) {
				note(m.hearAck(s, o, message, s.key))
			}
		}
	}
}

func (m *model) handOn(s *state, from, to *owner) {
	if *from == (owner{}) {
		return
	}
	for id := range uint8(messages) {
		if (from.acks[s.key] &^ to.acks[s.key]).has(id) {
			m.storeAck(s, to, id, s.key)
		}
	}
	for l := range s.count {
		if (from.refusals &^ to.refusals).has(l) {
			m.storeRefusal(s, to, l)
		}
		if from.held.has(l) {
			m.store(s, to, l)
		}
	}
}

func (m *model) answerOwners(s *state, l uint8) {
	for seat := range s.owners {
		if id := m.idOf(s, l); s.inbox.seen.has(id) {
			m.storeAck(s, &s.owners[seat], id, s.key)
		} else if s.inbox.refused.has(l) {
			m.storeRefusal(s, &s.owners[seat], l)
		}
	}
}

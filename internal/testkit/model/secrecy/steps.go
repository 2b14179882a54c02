package secrecy

import (
	"fmt"
	"math/bits"
	"strings"

	"tideline.example/driftwood/internal/testkit/model/search"
)

func (m model) system() search.System[state] {
	return search.System[state]{
		Start: m.start(),
		Test:  m.test,
		Steps: func(s *state, next func(search.Step, *state, search.Fault)) {
			x := &stepper{model: m, from: s, next: next}
			x.write()
			for id := range s.messages {
				x.send(id)
			}
			x.askAndGrant()
			x.receive()
			x.wait()
			x.copySender()
			x.copyRecipient()
		},
		Print: func(_ *state, by search.Step) string {
			if strings.Contains(by.Format, "%") {
				return fmt.Sprintf(by.Format, by.A)
			}
			return by.Format
		},
	}
}

// A stepper lists the steps from one state.
type stepper struct {
	model
	from  *state
	to    state
	fault search.Fault
	next  func(search.Step, *state, search.Fault)
}

func (x *stepper) step(possible bool, format string, n int8, change func(*state)) {
	if possible {
		x.to, x.fault = *x.from, ""
		change(&x.to)
		x.next(search.Step{Format: format, A: int(n)}, &x.to, x.fault)
	}
}

func (x *stepper) write() {
	s := x.from
	x.step(s.messages < x.messages, "the sender writes message %d", s.messages, func(s *state) {
		s.s.drafts[s.messages] = draft{key: noKey, letter: none}
		s.s.waiting |= only(s.messages)
		s.messages++
	})
	x.step(s.s.to != s.phone, "the sender hears of the new phone", 0, func(s *state) {
		s.s.to, s.s.asking = s.phone, false
		if !x.grantOutlivesPhone {
			s.s.grant = grant{from: none}
		}
		s.s.unseal(0, true)
	})
}

// unseal gives up the letters from a message on.
func (s *sender) unseal(first int8, andKeys bool) {
	for id := first; id < mostMessages; id++ {
		if s.waiting.has(id) {
			s.drafts[id].letter = none
		}
		if s.waiting.has(id) && andKeys {
			s.drafts[id].key = noKey
		}
	}
}

func (s *sender) end(id int8) { s.waiting, s.drafts[id] = s.waiting&^only(id), draft{} }

// clocks lists the months that the sender may take it to be.
func (x *stepper) clocks() (first, last int8) {
	first, last = x.from.now, x.from.now
	if x.slowClock && x.from.sBack {
		first = max(first-1, 0)
	}
	if x.fastClock {
		last++
	}
	return first, last
}

func (x *stepper) send(id int8) {
	s := x.from
	if !s.s.waiting.has(id) {
		return
	}
	d, before := s.s.drafts[id], int8(bits.Len8(uint8(s.s.waiting&(only(id)-1))))-1
	early, late := x.clocks()
	if d.letter == none {
		inTurn := s.sealed < mostLetters && (before == none || s.s.drafts[before].letter != none)
		for month := early; month <= late; month++ {
			x.step(inTurn, "it seals message %d", id, func(s *state) { x.seal(s, id, before, month) })
		}
		return
	}
	x.step(x.garbles && s.damages < 2 && !s.left.has(d.letter) && !s.letters[d.letter].garbled, "letter %d is garbled", d.letter, func(s *state) {
		s.letters[d.letter].garbled = true
		s.damages++
	})
	x.step(x.sealsAgain && !s.resealed, "it gives up the letters from message %d on", id, func(s *state) {
		s.resealed = true
		s.s.unseal(id, false)
	})
	x.step(x.couriers, "a courier takes letter %d", d.letter, func(s *state) { s.left |= only(d.letter) })
	uploads := !s.saved.has(d.letter) && (before == none || s.saved.has(s.s.drafts[before].letter))
	stale := d.tick != none && d.tick < early*ticksAMonth && !x.keepStaleKeys
	x.step(uploads && stale, "the key of message %d is stale", id, func(s *state) { s.s.unseal(id, true) })
	x.step(uploads && !stale, "letter %d is saved", d.letter, func(s *state) {
		s.left, s.saved = s.left|only(d.letter), s.saved|only(d.letter)
	})
	x.step(s.acked.has(id) && s.s.to == s.phone, "it sees message %d delivered", id, func(s *state) {
		s.s.end(id)
		s.s.wasDone |= only(id)
	})
	x.step(s.refused.has(d.letter), "it sees letter %d refused", d.letter, func(s *state) { x.takeRefusal(s, id) })
}

func (x *stepper) seal(s *state, id, after, month int8) {
	d := &s.s.drafts[id]
	if (d.tick == none || x.keyPerSealing) && s.s.from != none && !d.spoilt {
		d.key = key{max(month*ticksAMonth, s.s.from), s.s.seed}
		if !x.keepGrant {
			s.s.from = d.tick + 1
		}
	}
	d.letter, s.letters[s.sealed] = s.sealed, letter{message: id, after: after, to: s.s.to, key: d.key}
	s.s.sealed |= only(s.sealed)
	s.sealed++
}

func (x *stepper) takeRefusal(s *state, id int8) {
	d := &s.s.drafts[id]
	keyed := d.tick != none && !x.keepRefusedKey
	counts := !keyed || x.refusalCounts
	if keyed {
		s.s.grant = grant{from: none}
	}
	s.s.unseal(id, keyed)
	if !counts || !d.lastChance {
		d.spoilt, d.lastChance = true, d.lastChance || counts
		return
	}
	s.s.end(id)
	if s.damages < 2 {
		x.fault = abandoned
	}
}

func (x *stepper) askAndGrant() {
	s := x.from
	x.step(s.s.from == none && s.s.to == s.phone, "the sender asks", 0, func(s *state) { s.s.asking, s.asked = true, true })
	for i, g := range s.grants {
		if g.from == none {
			x.step(s.asked && (!s.r.young || x.youngSeedGrants), "the recipient grants", 0, func(s *state) {
				if x.drawGrants && !s.r.hasGranted {
					s.r.seed = int8(2 + i)
				}
				s.asked, s.r.hasGranted, s.grants[i] = false, true, grant{s.r.top + 1, s.r.seed, s.phone}
			})
			return
		}
		x.step(s.s.asking && s.s.from == none && g.phone == s.s.to, "the sender takes grant %d", int8(i), func(s *state) {
			s.s.grant, s.s.asking = g, x.keepAskKey
			if !x.senderBack && !x.keepAskKey && !x.grantToCard {
				s.grants, s.asked = x.start().grants, false // its next ask has another key, so nobody can open these any more
			}
		})
	}
}

func (x *stepper) receive() {
	s := x.from
	for id := range s.messages {
		x.step(s.r.known.has(id), "the ack of message %d reaches the owners", id, func(s *state) { s.acked |= only(id) })
	}
	for i := range s.sealed {
		l := s.letters[i]
		opens := !l.garbled && x.hasKey(s.r, l)
		x.step(s.due(i) && !opens, "the recipient refuses letter %d", i, func(s *state) { s.refused |= only(i) })
		x.step(s.due(i) && opens && x.eraseFirst, "it erases the key of letter %d, and crashes", i, func(s *state) { x.erase(&s.r, l) })
		repeat := s.left.has(i) && l.to == s.phone && s.r.known.has(l.message)
		x.step((s.due(i) || repeat) && opens, "the recipient takes letter %d", i, func(s *state) {
			x.erase(&s.r, l)
			s.r.known, s.r.taken = s.r.known|only(l.message), s.r.taken|only(i)
		})
	}
}

func (x *stepper) erase(r *recipient, l letter) {
	if l.tick == none || x.eraseNothing {
		return
	}
	r.top, r.tree = max(r.top, l.tick), r.tree&^x.leafOf(l)
	if x.eraseBelow {
		r.tree &^= below(l.tick + 1)
	}
}

func (x *stepper) wait() {
	s, unanswered := x.from, false
	for i := range s.sealed {
		unanswered = unanswered || (s.saved.has(i) && s.due(i))
	}
	x.step(s.now < x.months, "a month passes with the recipient off", 0, func(s *state) {
		s.now++
		if x.calendarDays {
			x.prune(s)
		}
	})
	x.step(s.now < x.months && !unanswered, "a month passes with the recipient connected", 0, func(s *state) {
		s.now++
		s.r.young = false
		x.prune(s)
	})
	x.step(s.now < x.months && !unanswered && x.twoRecipients && s.rCopied && s.rCopyAt == s.now, "a month passes with both its copies running", 0, func(s *state) {
		s.now++
		s.rCopyAt = s.now
		if x.waitIgnoresTwin {
			s.r.young, s.rCopy.young = false, false
		}
		x.prune(s)
	})
}

func (x *stepper) prune(s *state) {
	old := below(s.r.top + 1)
	past, farAhead := below(s.now*ticksAMonth), ^below((s.now+1)*ticksAMonth)
	switch {
	case x.pruneFarAhead:
		old &= past | farAhead
	case !x.pruneAhead:
		old &= past
	}
	if s.r.tree&old != 0 {
		x.fault = pruned
	}
	s.r.tree &^= old
}

func (x *stepper) copySender() {
	s := x.from
	x.step(x.senderBack && !s.sCopied, "the sender is copied", 0, func(s *state) { s.sCopied, s.sCopy = true, s.s })
	x.step(s.sCopied && (!s.sBack || x.twoSenders), "the sender's other copy runs", 0, func(s *state) {
		s.sBack, s.s, s.sCopy = true, s.sCopy, s.s
		if !x.twoSenders {
			s.sCopy = sender{}
		}
	})
	if !x.senderStolen || !s.sCopied || s.sBack || s.sCopy.from == none {
		return
	}
	for tick := s.sCopy.from; tick < (x.months+1)*ticksAMonth; tick++ {
		x.step(s.messages < x.messages && s.sealed < mostLetters, "the thief of that copy writes at tick %d", tick, func(s *state) {
			s.letters[s.sealed] = letter{message: s.messages, after: none, to: s.phone, key: key{tick, s.sCopy.seed}}
			s.left, s.forged = s.left|only(s.sealed), s.forged|only(s.messages)
			s.sealed, s.messages = s.sealed+1, s.messages+1
		})
	}
}

func (x *stepper) copyRecipient() {
	s := x.from
	x.step(x.recipientBack && !s.rCopied, "the recipient is copied", 0, func(s *state) { s.rCopied, s.rCopy, s.rCopyAt = true, s.r, s.now })
	inReach := s.rCopyAt == s.now || !x.upgraded || x.oldBackups
	x.step(s.rCopied && inReach && (!s.rBack || x.twoRecipients), "the recipient's other copy runs", 0, func(s *state) {
		s.rBack, s.r, s.rCopy, s.rCopyAt = true, s.rCopy, s.r, s.now
		if !x.twoRecipients {
			s.rCopy = recipient{}
		}
	})
	x.step(x.replaced && s.phone == 0, "the recipient is replaced", 0, func(s *state) {
		s.phone, s.r, s.acked, s.asked = 1, newRecipient(1, false), 0, false
	})
	x.step(x.seedLost && s.r.seed == 0, "the recipient loses its store", 0, func(s *state) { s.r = newRecipient(8, true) })
}

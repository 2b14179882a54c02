// Package people models one sender that writes to a person with two slots, as package endpoint/people does.
//
// The desk fills and revokes slots, a browser can be evicted, the sender can be stale or restored, and a relay can show a
// revocation while it hides the card that followed. The mail between two devices is taken to be sound: package letters checks that.
package people

import (
	"fmt"

	"tideline.example/driftwood/internal/testkit/model/search"
)

// The promises.
const (
	Repeated   search.Fault = "a device shows a message twice"
	Disordered search.Fault = "a device shows a message after a later one, and does not mark it"
	Missed     search.Fault = "a device never gets a message that was written after its card"
	Lost       search.Fault = "a message reaches none of her devices"
	Leaked     search.Fault = "a new device gets acknowledged mail from when its slot was seen empty"
)

// Rules are the choices that the model compares. The zero value is what the device does.
type Rules struct {
	EndOnSaved      bool // a copy for a revoked slot ends once a sibling's is saved, and not once it is delivered
	EndOnOneRelay   bool // and without two relays' word that the slot is still empty
	FallBackToFirst bool // with no live slot, mail waits for the first one, and not for the last that was live
	CatchUpNewest   int  // if not zero, only so many messages are caught up
	ShowRepeats     bool // recipients do not know a copy that they have had
	Unmarked        bool // a restored sender does not mark what it catches up
	TrustDates      bool // a card's date counts even if the sender has seen the slot empty since
}

// Limits bound a search.
type Limits struct{ Messages, Cards, Restores, Evictions, Backdatings uint8 }

const slots, mostMessages = 2, 3

type stage uint8

const (
	none stage = iota
	queued
	saved
	acked
	ended
)

// A line is messages in order. Each is its number from 1, and perhaps the bit marked.
type line [2 * mostMessages]uint8

const marked = 0x80

func (l *line) push(m uint8) {
	for i := range l {
		if l[i] == 0 {
			l[i] = m
			return
		}
	}
}

func (l *line) pop() (m uint8) {
	m = l[0]
	copy(l[:], l[1:])
	l[len(l)-1] = 0
	return m
}

// A card is a slot's newest record. Its date is how many messages had been written.
type card struct {
	serial, date uint8
	revoked      bool
}

func (c card) live() bool { return c.serial > 0 && !c.revoked }

type device struct {
	card
	joined  uint8 // its true date
	evicted bool
	mailbox line
	shown   uint8 // a bit for each message
}

// A view is what the sender keeps of one slot.
type view struct {
	card
	open     bool  // it gets a copy of each new message
	closedAt uint8 // the last message that was written while it did
	emptyAt  uint8 // the last that was written when two relays said that it has no device
	caught   uint8 // a bit for each message that this store has caught up, in a letter with a new id
	copies   [mostMessages + 1]stage
	stream   line
}

type store struct {
	kept     uint8 // a bit for each message
	views    [slots]view
	restored bool
}

type state struct {
	store
	backup   store
	devices  [slots]device
	used     Limits
	hasCopy  bool
	everSeen uint8
}

func (s *store) reached(m uint8, least stage) bool {
	for _, v := range s.views {
		if v.copies[m] >= least && v.copies[m] != ended && (v.copies[m] == acked || v.live()) {
			return true
		}
	}
	return false
}

// Check visits every state within the limits.
func Check(rules Rules, limits Limits) search.Result {
	var start state
	start.devices[0].serial = 1
	start.views[0] = view{card: card{serial: 1}, open: true}
	return search.System[state]{
		Start: start,
		Steps: func(s *state, next func(search.Step, *state, search.Fault)) { steps(rules, limits, s, next) },
		Test:  test,
		Print: func(_ *state, by search.Step) string { return fmt.Sprintf(by.Format, by.A) },
	}.Search(func(search.Fault) bool { return true })
}

func steps(rules Rules, limits Limits, from *state, next func(search.Step, *state, search.Fault)) {
	try := func(may bool, format string, n int, change func(s *state) search.Fault) {
		if may {
			s := *from
			fault := change(&s)
			next(search.Step{Format: format, A: n}, &s, fault)
		}
	}
	used := from.used
	try(used.Messages < limits.Messages, "message %d is written", int(used.Messages+1), func(s *state) search.Fault { return s.write(rules) })
	try(!from.hasCopy && used.Restores < limits.Restores, "the sender is backed up after %d messages", int(used.Messages), func(s *state) search.Fault {
		s.backup, s.hasCopy = s.store, true
		return ""
	})
	try(from.hasCopy, "the sender is restored after %d messages", int(used.Messages), func(s *state) search.Fault {
		s.store, s.backup, s.hasCopy = s.backup, store{}, false
		s.restored, s.used.Restores = true, s.used.Restores+1
		s.markWaiting()
		return ""
	})
	for i := range slots {
		d, v := from.devices[i], from.views[i]
		fill := func(date uint8) func(*state) search.Fault {
			return func(s *state) search.Fault {
				s.devices[i] = device{card: card{serial: d.serial + 1, date: date}, joined: used.Messages}
				if s.used.Cards++; date != used.Messages {
					s.used.Backdatings++
				}
				return ""
			}
		}
		try(!d.live() && used.Cards < limits.Cards, "the desk fills slot %d", i+1, fill(used.Messages))
		try(!d.live() && used.Cards < limits.Cards && used.Backdatings < limits.Backdatings, "a thief fills slot %d, with an old date", i+1, fill(0))
		try(d.live(), "the desk revokes slot %d", i+1, func(s *state) search.Fault {
			s.devices[i].revoked, s.devices[i].mailbox = true, line{}
			return ""
		})
		try(d.live() && !d.evicted && used.Evictions < limits.Evictions, "slot %d is evicted", i+1, func(s *state) search.Fault {
			s.devices[i].evicted, s.used.Evictions = true, used.Evictions+1
			return ""
		})
		try(true, "two relays tell the sender of slot %d", i+1, func(s *state) search.Fault {
			if !d.live() {
				s.views[i].emptyAt = used.Messages
			}
			return s.learn(rules, i, d.card)
		})
		try(v.live() && v.serial < d.serial, "a liar shows only the revocation of slot %d", i+1, func(s *state) search.Fault {
			return s.learn(rules, i, card{v.serial, v.date, true})
		})
		try(v.live() && v.card == d.card, "a copy is saved for slot %d", i+1, func(s *state) search.Fault { return s.upload(i) })
		try(d.mailbox[0] != 0 && !d.evicted, "slot %d takes a letter", i+1, func(s *state) search.Fault { return s.take(rules, i) })
		try(v.card == d.card && v.stream[0] != 0 && d.shown&(1<<(v.stream[0]&^marked)) != 0, "the sender hears an ack of slot %d", i+1, func(s *state) search.Fault {
			s.views[i].copies[s.views[i].stream.pop()&^marked] = acked
			return ""
		})
		try(v.revoked && v.stream[0] != 0, "the first copy for slot %d ends", i+1, func(s *state) search.Fault { return s.supersede(rules, i) })
	}
}

// markWaiting stands for the inbox, which by itself marks a restored sender's old letter if it comes late.
func (s *store) markWaiting() {
	for i := range s.views {
		for at, m := range s.views[i].stream {
			if m != 0 {
				s.views[i].stream[at] |= marked
			}
		}
	}
}

func (v *view) queue(m uint8) {
	v.copies[m&^marked] = queued
	v.stream.push(m)
}

func (s *state) write(rules Rules) search.Fault {
	s.used.Messages++
	m := s.used.Messages
	s.kept |= 1 << m
	if rules.FallBackToFirst && !s.views[0].live() && !s.views[1].live() {
		s.views[0].queue(m)
		return ""
	}
	for i := range s.views {
		if s.views[i].open {
			s.views[i].queue(m)
		}
	}
	return ""
}

// learn follows a record. It opens the slots that are live, and then closes the others, unless none would be left.
func (s *state) learn(rules Rules, i int, c card) (fault search.Fault) {
	v := &s.views[i]
	if c.serial != v.serial {
		for m, copied := range v.copies {
			if copied == saved {
				v.copies[m] = queued // it is sealed again
			}
		}
	}
	if v.card = c; v.live() && !v.open {
		v.open, fault = true, s.catchUp(rules, i)
	}
	for j := range s.views {
		if other := &s.views[j]; other.open && !other.live() && s.views[1-j].live() {
			other.open, other.closedAt = false, s.used.Messages
		}
	}
	return fault
}

func (s *state) catchUp(rules Rules, i int) (fault search.Fault) {
	v := &s.views[i]
	floor := max(v.date, v.emptyAt)
	if rules.TrustDates {
		floor = v.date
	}
	var due []uint8
	for m := v.closedAt + 1; m <= s.used.Messages; m++ {
		if s.kept&(1<<m) != 0 && v.copies[m] == none && (m > floor || !s.reached(m, acked)) {
			due = append(due, m)
		}
	}
	if rules.CatchUpNewest > 0 {
		due = due[max(len(due)-rules.CatchUpNewest, 0):]
	}
	for _, m := range due {
		if m <= v.emptyAt && s.reached(m, acked) {
			fault = Leaked
		}
		if rules.ShowRepeats && s.restored {
			v.caught |= 1 << m
		}
		if s.restored && !rules.Unmarked {
			m |= marked
		}
		v.queue(m)
	}
	return fault
}

func (s *state) upload(i int) search.Fault {
	v := &s.views[i]
	for _, m := range v.stream {
		if m != 0 && v.copies[m&^marked] == queued {
			v.copies[m&^marked] = saved
			s.devices[i].mailbox.push(m)
			break
		}
	}
	return ""
}

func (s *state) take(rules Rules, i int) (fault search.Fault) {
	d := &s.devices[i]
	letter := d.mailbox.pop()
	bit := uint8(1) << (letter &^ marked)
	switch {
	case d.shown&bit != 0 && rules.ShowRepeats && s.views[i].caught&bit != 0:
		return Repeated
	case d.shown&bit == 0 && d.shown > bit && letter&marked == 0:
		fault = Disordered
	}
	d.shown, s.everSeen = d.shown|bit, s.everSeen|bit
	return fault
}

func (s *state) supersede(rules Rules, i int) search.Fault {
	v, least := &s.views[i], acked
	if rules.EndOnSaved {
		least = saved
	}
	if m := v.stream[0] &^ marked; s.reached(m, least) && (rules.EndOnOneRelay || m <= v.emptyAt) {
		v.copies[m] = ended
		v.stream.pop()
	}
	return ""
}

// test judges a state in which the sender knows all, and nothing is left to send or take.
func test(s *state) search.Fault {
	anyLive := false
	for i, d := range s.devices {
		v := &s.views[i]
		if v.card != d.card || d.live() && (d.evicted || v.stream[0] != 0 || d.mailbox[0] != 0) {
			return ""
		}
		anyLive = anyLive || d.live()
	}
	for _, d := range s.devices {
		if since := s.kept &^ (1<<(d.joined+1) - 1); d.live() && since&^d.shown != 0 {
			return Missed
		}
	}
	if anyLive && s.kept&^s.everSeen != 0 {
		return Lost
	}
	return ""
}

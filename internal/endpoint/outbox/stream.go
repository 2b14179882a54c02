package outbox

import (
	"cmp"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A standing is what the device knows of who holds a name.
type standing uint8

const (
	unaddressed standing = iota // it has no card to seal to, and is looking for one
	denied                      // two relays have said that there is none
	replaced                    // mail is sealed to a former key, and the owners are being asked how much that took
	addressed                   // letters may be sealed and sent
)

// A stream is all that waits for one name. Its marks are positions in the outbox, and each covers the letters up to
// it: saved <= durable <= sealed.
type stream struct {
	addresseeRow
	to       string
	queue    []*message // those that are neither acknowledged nor set aside, by position
	enclosed []*message // those that have claims, by position; they may outlast their letters

	pressing    [priorities]int // how many of its messages have each
	alarms      []*alarm        // of its calls for help and words on them, by position
	alarmRation pace.Ration

	sealed  uint64
	durable uint64 // on disk too, so they may leave
	saved   uint64
	posted  uint64 // the last that replies to a pouch have shown to be at the relays
	era     int    // rises when letters are unsealed, so that a sync from before can tell

	standing standing
	inquiry  *inquiry // the latest
	keeping  *keeping // nil unless messages that were delivered nearby are kept
	reason   string   // why its mail waits, as this run has found
	place    int      // in Outbox.active

	crowd       *crowd        // the latest that it has joined
	singlyUntil time.Duration // its owners have said that its key reads no letter to many
	trustUntil  time.Duration // they have been asked again, since one said so

	transfer
}

// An addresseeRow is what the device remembers of a name that it writes to.
type addresseeRow struct {
	lastDate   wire.Date
	guessed    bool   // some date up to that one was guessed; see dates.go
	mended     uint64 // how many of the device's breaks the name has got over
	lastReason string // of this run or, until that has learnt anything, of an earlier one
	askedIn    uint64 // see turns.go

	// The newest message that is acknowledged, and the key that did so. The next one names it,
	// so that a restored recipient finds its gap even if no owner has a sign of it.
	ackedID      wire.ShortID
	ackedPos     uint64
	ackedBy      wire.KeyID
	ackedWritten wire.Date // its time of writing, or a later one that a cancel has left

	inquired inquired   // see inquiry.go
	reader   wire.KeyID // that is known to read letters to many; see readers.go
}

func (r *addresseeRow) Code(c *wire.Coder) {
	r.lastDate.Code(c)
	c.Flags(&r.guessed)
	c.Uint(&r.mended)
	c.String(&r.lastReason, 1024)
	c.Uint(&r.askedIn)
	c.Fixed(r.ackedID[:])
	c.Uint(&r.ackedPos)
	c.Fixed(r.ackedBy[:])
	r.ackedWritten.Code(c)
	if c.More() {
		c.Fixed(r.inquired.next[:])
		c.Uint(&r.inquired.through)
	}
	if c.More() {
		c.Flags(&r.inquired.waited)
	}
	if c.More() {
		c.Fixed(r.reader[:])
	}
}

// followsAcked reports whether a message comes straight after the newest that is acknowledged. An older one may still
// wait, since acks can come out of order.
func (s *stream) followsAcked(m *message) bool {
	before := s.before(m.pos)
	return s.ackedPos < m.pos && (before == nil || before.pos < s.ackedPos)
}

func (s *stream) save(store host.Store) {
	record.Put(store, record.Key(rows.AddresseeTable, s.to), &s.addresseeRow)
}

func (o *Outbox) streamTo(name string) *stream {
	s := o.streams[name]
	if s == nil {
		s = &stream{to: name}
		record.Get(o.env.Store, record.Key(rows.AddresseeTable, name), &s.addresseeRow)
		o.streams[name] = s
	}
	return s
}

func (s *stream) empty() bool { return len(s.queue)+len(s.enclosed) == 0 }

// search returns how many of some messages lie at or before a position.
func search(messages []*message, pos uint64) int {
	at, _ := slices.BinarySearchFunc(messages, pos+1, func(m *message, pos uint64) int { return cmp.Compare(m.pos, pos) })
	return at
}

// between lists the queue's messages after one position, up to another. The list shares the queue's memory.
func (s *stream) between(from, to uint64) []*message {
	first := search(s.queue, from)
	return s.queue[first:max(first, search(s.queue, to))]
}

// after returns the queue's first message after a position, or nil.
func (s *stream) after(pos uint64) *message {
	at := search(s.queue, pos)
	if at == len(s.queue) {
		return nil
	}
	return s.queue[at]
}

// before returns the queue's last message before a position, or nil.
func (s *stream) before(pos uint64) *message {
	at := search(s.queue, pos-1)
	if at == 0 {
		return nil
	}
	return s.queue[at-1]
}

// all lists the stream's messages by position.
func (s *stream) all() []*message {
	all := slices.Concat(s.queue, s.enclosed)
	slices.SortFunc(all, byPosition)
	return slices.Compact(all)
}

func byPosition(a, b *message) int { return cmp.Compare(a.pos, b.pos) }

// isHeldBack reports whether a message's letter must wait for word of a cancel or of a name, or for the one before: for its body, or for the receipts of its
// second sealing. Otherwise each refusal in a backlog would send all the rest of it again.
func (o *Outbox) isHeldBack(m *message) bool {
	s := m.stream
	before := s.before(m.pos)
	return m.mayBeCancelled || o.awaitsLookUp(m) || before != nil && (before.holdsBack() || (before.spoilt && before.pos > s.confirmed))
}

// savingLetters reports whether any letter is not yet known to be saved.
func (s *stream) savingLetters() bool {
	if len(s.queue) == 0 {
		return false
	}
	last := s.queue[len(s.queue)-1]
	isAhead := last.saved && last.receipts.paired() // nobody should wait for a whole backlog's receipts
	return (last.stage < vouchedFor && !isAhead) || (last.saved && last.shown < report.Saved)
}

// inherit sets the marks of a stream that was read from the disk. What is sealed may have been uploaded, so it
// is offered before it is sent again.
func (o *Outbox) inherit(s *stream) {
	for _, m := range s.queue {
		if m.stage >= sealed {
			s.sealed = m.pos
		}
		if m.where.Place == report.AtRelays {
			s.posted = m.pos
		}
		if m.stage == vouchedFor {
			s.saved = m.pos
		}
	}
	s.durable, s.sent, s.confirmed = s.sealed, s.sealed, s.saved
	for _, m := range s.enclosed {
		if m.stage == written && m.pos < s.sealed {
			o.dequeue(m) // it was set aside
		}
	}
}

// track puts a message at the end of its stream.
func (o *Outbox) track(m *message) {
	s := o.streamTo(m.row.Peer)
	if s.empty() {
		s.place, o.active = len(o.active), append(o.active, s)
	}
	m.stream, o.waiting[m.pos] = s, m
	if m.stage < acknowledged {
		s.queue, o.byID[m.ref.ID] = append(s.queue, m), m
	}
	s.pressing[m.priority()]++
	o.claimer.track(m)
	if len(m.claims) > 0 {
		s.enclosed = append(s.enclosed, m)
	}
	s.trackAlarm(m)
	if m.shown = m.state(); m.shown == report.Saved && !o.isChecked(m.pos, &m.row) {
		m.shown, m.awaitsCheck = report.Queued, true
	}
	if m.shown == report.Queued {
		o.unsaved++
	} else if m.givenUp {
		o.notices++
	}
}

// dequeue takes a message out of the queue, if it is there.
func (o *Outbox) dequeue(m *message) {
	m.stream.queue = without(m.stream.queue, m)
	delete(o.byID, m.ref.ID)
}

// untrack takes a message out of its stream.
func (o *Outbox) untrack(m *message) {
	s := m.stream
	o.dequeue(m)
	s.enclosed = without(s.enclosed, m)
	s.pressing[m.priority()]--
	s.endAlarm(m)
	for _, c := range m.claims {
		o.claimer.forget(c)
	}
	if !s.empty() {
		return
	}
	last := o.active[len(o.active)-1]
	last.place, o.active[s.place] = s.place, last
	o.active = o.active[:len(o.active)-1]
	o.inquirer.end(s)
	o.transmitter.rest(s)
	s.standing = unaddressed // the card is looked at again with the next message
	o.explain(s, "")
}

func without(messages []*message, m *message) []*message {
	switch at := search(messages, m.pos-1); {
	case at == len(messages) || messages[at] != m:
		return messages
	case at < len(messages)/2+1: // the usual case is the first, which must not cost the whole backlog a move
		copy(messages[1:], messages[:at])
		return pace.Shift(messages)
	default:
		return slices.Delete(messages, at, at+1)
	}
}

// nextOfAll returns the first message after a position, whether or not its letter is acknowledged, or nil.
func (s *stream) nextOfAll(pos uint64) *message {
	next, at := s.after(pos), search(s.enclosed, pos)
	if at < len(s.enclosed) && (next == nil || s.enclosed[at].pos < next.pos) {
		return s.enclosed[at]
	}
	return next
}

// queues reports whether a message is in the queue. One that is acknowledged or set aside is not.
func (s *stream) queues(m *message) bool { return s.after(m.pos-1) == m }

// has reports whether a message has yet to end.
func (s *stream) has(m *message) bool { return s.nextOfAll(m.pos-1) == m }

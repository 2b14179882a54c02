package send

import (
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/record"
)

// markSaved is where a message becomes saved.
func (o *Outbox) markSaved(s *stream, upTo uint64, vouchers func(last uint64) []string) {
	if upTo <= s.saved {
		return
	}
	var news []progress
	for _, m := range s.messages[s.firstAfter(s.saved):s.firstAfter(upTo)] {
		saved := m.Outgoing(m.pos, report.Saved)
		saved.Relays = vouchers(m.Last)
		news = append(news, progress{m.Last, s.enclosureAt(m.pos) != nil, saved})
	}
	s.reason, s.lastReason = "", "" // whatever it waited for has come
	s.saved, s.released, s.left = upTo, max(s.released, upTo), max(s.left, upTo)
	for _, m := range news {
		if e := s.enclosureAt(m.Pos); e != nil {
			o.blobs.letterSaved(e, m.last)
		} else {
			o.env.Notify(report.Event{Kind: report.Vouched, Outgoing: m.Outgoing})
		}
	}
	o.show(s, report.Saved, upTo, news)
}

// progress is news of the message that ends with a letter.
type progress struct {
	last     uint64
	enclosed bool // it has claims, which have their own say
	report.Outgoing
}

// show stores how far a stream has come, and tells the user only once that is on disk, so that
// a crash takes nothing back. The protocol itself does not wait.
func (o *Outbox) show(s *stream, state report.State, upTo uint64, news []progress) {
	s.save(o.env.Store)
	told, held := &upTo, o.env.Roster()
	if state == report.Saved {
		s.untold = append(s.untold, told)
	}
	o.env.Store.Sync(func() {
		// Meanwhile a replacement of the recipient may have made saved mail unsaved.
		upTo := min(*told, s.saved)
		s.shown[state] = upTo
		if state == report.Saved {
			s.untold = pace.Shift(s.untold)
			o.unsaved -= len(news)
		} else {
			o.undelivered -= len(news)
		}
		for _, m := range news {
			if o.env.Roster() != held && m.last <= s.delivered {
				m.Relays = nil // they may be burned by now, and the recipient's ack is proof enough
			}
			if e := s.enclosureAt(m.Pos); e != nil {
				o.blobs.show(e)
			} else if m.last <= upTo && !m.enclosed {
				o.env.Notify(report.Event{Kind: report.Progressed, Outgoing: m.Outgoing})
			}
		}
	})
}

// retractSaved takes back what the user has yet to be told, when the recipient's owners change. Its
// receipts may be from a relay that the device now knows to be burned (rule 7).
func (o *Outbox) retractSaved(s *stream) {
	if len(s.untold) == 0 {
		return
	}
	firm := max(s.shown[report.Saved], s.delivered)
	for _, told := range s.untold {
		*told = min(*told, firm)
	}
	if s.saved > firm {
		o.unsaved += s.firstAfter(s.saved) - s.firstAfter(firm)
		s.saved, s.paired = firm, min(s.paired, firm)
		s.save(o.env.Store)
	}
}

// markDelivered is the only way in which the sender gives up its copy (rule 14).
func (o *Outbox) markDelivered(s *stream, upTo uint64) {
	o.markSaved(s, upTo, func(uint64) []string { return nil })
	s.delivered, s.lastReason = upTo, s.reason
	var news []progress
	for len(s.messages) > 0 && s.messages[0].Last <= upTo {
		m := s.messages[0]
		s.messages = pace.Shift(s.messages)
		if s.noteLetter(&m) { // it was sealed later, or again
			record.Put(o.env.Store, rows.PositionKey(rows.OutboxTable, m.pos), &m.Message)
		}
		enclosed := o.blobs.letterDelivered(s, &m)
		for part := range m.Letters() {
			o.env.Store.Delete(s.letterKey(m.Last - part))
		}
		o.env.Store.Delete(rows.PositionKey(rows.PendingTable, m.pos))
		if !enclosed {
			o.finish(&m)
		}
		news = append(news, progress{m.Last, enclosed, o.onWall(m.Outgoing(m.pos, report.Delivered))})
	}
	for len(s.segments) > 1 && s.segments[1].base < upTo {
		o.chains.forget(s.segments[0])
		s.segments = pace.Shift(s.segments)
	}
	o.chains.dropRetired(s)
	o.show(s, report.Delivered, upTo, news)
	if len(s.messages) == 0 {
		o.deactivate(s)
	}
}

// finish follows the delivery of all of a message.
func (o *Outbox) finish(m *pending) {
	o.index.Ended(m.pos)
	o.planExpiry(m)
	if m.Fields.Has(label.TeamNews) {
		o.remove(*m)
	}
}

// deactivate follows the last of a stream's messages.
func (o *Outbox) deactivate(s *stream) {
	last := o.active[len(o.active)-1]
	last.place, o.active[s.place] = s.place, last
	o.active = o.active[:len(o.active)-1]
	s.rest()
	s.reason = ""
	o.keepReason(s)
	s.addressed = false // it is looked at again with the next message
}

// explain tells the user why a stream's first waiting message waits.
func (o *Outbox) explain(s *stream, reason string) {
	if reason == s.reason {
		return
	}
	s.reason = reason
	o.keepReason(s)
	if at := s.firstAfter(s.saved); at < len(s.messages) && s.messages[at].pos <= o.synced {
		o.env.Notify(report.Event{Kind: report.Progressed, Outgoing: s.describe(&s.messages[at])})
	}
}

// keepReason lets a later run, which may not connect, show why the stream waits.
func (o *Outbox) keepReason(s *stream) {
	if s.lastReason != s.reason {
		s.lastReason = s.reason
		s.save(o.env.Store)
	}
}

// announceRequeued tells of a message that was saved, and is owed to a replacement phone.
func (o *Outbox) announceRequeued(pos uint64) {
	o.env.Store.Sync(func() {
		if sent, found := o.Find(pos); found && sent.State == report.Queued {
			o.env.Notify(report.Event{Kind: report.Progressed, Outgoing: sent})
		}
	})
}

func (s *stream) describe(m *pending) report.Outgoing {
	state := report.Queued
	switch {
	case m.Last <= s.shown[report.Delivered]:
		return m.Outgoing(m.pos, report.Delivered)
	case m.Last <= s.shown[report.Saved]:
		state = report.Saved
	}
	described := m.Outgoing(m.pos, state)
	described.Reason, described.OldReason = s.lastReason, s.lastReason != s.reason && s.lastReason != ""
	described.NoDevice = s.denied
	return described
}

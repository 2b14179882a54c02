package send

import (
	"fmt"
	"slices"

	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/record"
)

// A message can be cancelled only if none of its letters has left, in any run. So a stream stores
// how many of its letters are released, and no other leaves. They are released as they are stored
// if there is a link and a card, which costs no sync of its own.

// A releaser decides when letters may leave.
type releaser struct {
	env     *env.Env
	links   *links.Set
	proceed func(*stream) // follows a release that is on disk
	stopped bool
}

// release lets the stream's letters leave, if they can now. It stores the stream, and calls stored
// once that is on disk.
func (r *releaser) release(s *stream, stored func()) {
	if r.isDue(s) {
		s.released = s.numbered
	}
	s.save(r.env.Store)
	released, resealed := s.released, s.resealed
	r.env.Store.Sync(func() {
		stored()
		if s.resealed == resealed {
			s.durable = min(released, s.released)
			r.proceed(s)
		}
	})
}

func (r *releaser) isDue(s *stream) bool {
	return s.released < s.numbered && s.addressed && r.links.Connected() && !r.stopped
}

func (r *releaser) releaseIfDue(s *stream) {
	if r.isDue(s) {
		r.release(s, func() {})
	}
}

// stop ends all releases, and takes back those of letters that have not left.
func (r *releaser) stop(streams []*stream) {
	r.stopped = true
	for _, s := range streams {
		if s.left < s.released {
			s.released, s.durable = s.left, min(s.durable, s.left)
			s.save(r.env.Store)
		}
	}
}

// Connected releases what was written while the device had no link.
func (o *Outbox) Connected() {
	for _, s := range o.active {
		o.releases.releaseIfDue(s)
	}
}

// Stop takes back the release of the letters that have not left, so that the next run knows it.
func (o *Outbox) Stop() { o.releases.stop(o.active) }

// WentBack follows the news that the store was restored: what it holds may have left since the backup.
func (o *Outbox) WentBack() {
	for _, s := range o.active {
		s.left, s.backedUp = max(s.left, s.loaded), max(s.backedUp, s.loaded)
		s.save(o.env.Store)
	}
}

// Cancel takes back a message that has not left, and calls done once that is on disk.
func (o *Outbox) Cancel(pos uint64, done func(report.Outgoing, error)) {
	m := pending{pos: pos}
	if pos > o.synced || !record.Get(o.env.Store, rows.PositionKey(rows.OutboxTable, pos), &m.Message) {
		done(report.Outgoing{}, report.ErrNoMessage)
		return
	}
	if m.Cancelled {
		o.env.Store.Sync(func() { done(o.describe(m), nil) })
		return
	}
	s := o.streams[m.Peer]
	cut := m.Last - m.Letters()
	if s == nil || cut < max(s.left, s.saved) {
		done(o.describe(m), report.ErrLeft)
		return
	}
	if !o.roomToWithdraw(s, cut) {
		done(o.describe(m), fmt.Errorf("%w (or cancel the later messages to %s first)", report.ErrNoRoom, m.Peer))
		return
	}
	o.blobs.withdraw(&m)
	o.withdraw(s, cut)
	o.env.Store.Delete(rows.PositionKey(rows.PendingTable, pos))
	o.markCancelled(s, &m, func() {
		o.unsaved--
		o.undelivered--
	})
	o.env.Store.Sync(func() { done(o.describe(m), nil) })
}

// markCancelled stores that a message has left its stream, and shows it once that is on disk.
func (o *Outbox) markCancelled(s *stream, m *pending, stored func()) {
	m.Cancelled, o.cancelling[m.pos] = true, true
	o.index.Cancelled(m.pos, m.Post)
	o.planExpiry(m)
	record.Put(o.env.Store, rows.PositionKey(rows.OutboxTable, m.pos), &m.Message)
	o.releases.release(s, func() {
		delete(o.cancelling, m.pos)
		stored()
		o.env.Notify(report.Event{Kind: report.Progressed, Outgoing: o.describe(*m)})
	})
	o.index.Ended(m.pos)
}

// roomToWithdraw reports whether the later messages can be written again. A few always can.
func (o *Outbox) roomToWithdraw(s *stream, cut uint64) bool {
	const rowOfOne, few = 200, 32 << 10
	var moved int64
	for _, m := range s.messages[s.firstAfter(cut)+1:] {
		moved += int64(m.TextSize() + rowOfOne)
	}
	return moved <= few || o.env.Store.Take(moved)
}

// withdraw takes the message that follows letter cut out of its stream. The later ones move up, into
// a new segment: a backup may hold the old numbers, and no number may be used for two texts.
func (o *Outbox) withdraw(s *stream, cut uint64) {
	at, end := s.firstAfter(cut), s.numbered
	gone := s.messages[at]
	letters := gone.Last - cut
	for n := cut + 1; n <= end; n++ {
		if data := o.env.Store.Get(s.letterKey(n + letters)); data != nil {
			o.env.Store.Put(s.letterKey(n), data)
		} else {
			o.env.Store.Delete(s.letterKey(n))
		}
	}
	s.messages = slices.Delete(s.messages, at, at+1)
	for i := at; i < len(s.messages); i++ {
		m := &s.messages[i]
		m.Last -= letters
		record.Put(o.env.Store, rows.PositionKey(rows.OutboxTable, m.pos), &m.Message)
	}
	o.marks.passOn(s, gone, at)
	s.noteCancel(cut, &gone)
	o.chains.truncate(s, cut)
	first := len(s.segments)
	for s.numbered < end-letters {
		o.chains.number(s)
	}
	if first < len(s.segments) {
		seg := s.segments[first]
		seg.note = s.noteFor(s.numbered - cut)
		record.Put(o.env.Store, seg.storeKey(), seg)
	}
	if len(s.messages) == 0 {
		o.deactivate(s)
	} else {
		o.address(s)
	}
}

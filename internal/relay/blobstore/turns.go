package blobstore

import (
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/relay/timers"
)

// Readers wait for the disk, and no work is queued for them. Links take turns, each with one read at a
// time. So however much a link asks for, it costs the others one turn, and a request that is withdrawn costs nothing.

const (
	mostReads = 4 // at a time, which leaves workers for the writes
	// mostBacklog keeps the queue short that letters and receipts find on the same link.
	mostBacklog     = 128 << 10
	readersCompared = 64
)

type turns struct {
	waiting []*link
	reads   int
}

func (l *link) leave(r *reader) {
	if r.place != nil {
		l.queue.Remove(r.place)
		r.place = nil
	}
}

// idle reports whether chunks could be sent now without passing any others.
func (l *link) idle() bool {
	return !l.active && !l.flow.full() && !l.contact.Closed() && l.contact.Link().Backlog() <= mostBacklog
}

// nextReader takes the link's readers in turn. But every other turn goes to the one that is nearest its end, among the first few,
// since a blob is of no use until it is whole.
func (l *link) nextReader() *reader {
	place := l.queue.Front()
	next := place.Value.(*reader)
	l.hurries = !l.hurries
	for looked := 0; l.hurries && place != nil && looked < readersCompared; looked, place = looked+1, place.Next() {
		if r := place.Value.(*reader); r.blob.Chunks()-r.next < next.blob.Chunks()-next.next {
			next = r
		}
	}
	return next
}

func (s *Store) joinLine(r *reader) {
	l := r.link
	if r.place == nil {
		r.place = l.queue.PushBack(r)
	}
	if !l.active {
		s.awaitTurn(l)
	}
}

func (s *Store) awaitTurn(l *link) {
	l.active = true
	s.waiting = append(s.waiting, l)
	s.giveTurns()
}

func (s *Store) giveTurns() {
	for s.reads < mostReads && len(s.waiting) > 0 {
		l := s.waiting[0]
		s.waiting = pace.Shift(s.waiting)
		s.takeTurn(l)
	}
}

func (s *Store) takeTurn(l *link) {
	for l.queue.Len() > 0 && !l.contact.Closed() {
		if l.flow.blocked = l.flow.full(); l.flow.blocked {
			return
		}
		if l.contact.Link().Backlog() > mostBacklog {
			s.node.Host.After(timers.CrowdedLink, func() { s.awaitTurn(l) })
			return
		}
		r := l.nextReader()
		l.leave(r)
		if min(r.until, s.readable(r.blob)) <= r.next {
			s.serve(r)
			continue
		}
		s.reads++
		s.read(r, func() {
			s.reads--
			if !r.stopped {
				s.awaitTurn(l)
				return
			}
			// Nothing was sent, so no backlog would hold back a link that does this again and again.
			s.node.Host.After(timers.WastedRead, func() { s.awaitTurn(l) })
			s.giveTurns()
		})
		return
	}
	l.active = false
}

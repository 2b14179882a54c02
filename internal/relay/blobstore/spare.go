package blobstore

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/timers"
)

// Requests may wait for a cell that has time to spare, as when a burst meets a small window. So a relay that rations
// chunks times echoes to its cellmates, which meet the processors, links and disks that mail meets. The ration doubles
// while they are prompt, and halves while they are late. Mail's own windows give way only to a longer delay.
//
// A cellmate that lies can keep the ration at its least, and cannot raise it while the other answers.

const firstSpare, mostSpare = 1 << 20, 1 << 30 // bytes a second

// spare is what mail leaves for chunks.
type spare struct {
	rate         int // bytes a second
	mates        [3]*echoTimes
	review       host.Alarm
	pressedUntil time.Duration
}

// echoTimes are those of one link to a cellmate.
type echoTimes struct {
	peer    *mesh.Peer
	link    *mesh.Contact
	last    time.Duration
	awaited bool
	sentAt  time.Duration
}

// cellmates lists those to which there is a link.
func (s *Store) cellmates() (mates []*echoTimes) {
	if !s.node.Seated() {
		return nil
	}
	for seat, p := range s.mesh.Cell(s.node.Cell()) {
		if p == nil || !p.Open() {
			continue
		}
		if known := s.spare.mates[seat]; known == nil || known.link != p.Contact() {
			s.spare.mates[seat] = &echoTimes{peer: p, link: p.Contact()}
		}
		mates = append(mates, s.spare.mates[seat])
	}
	return mates
}

func (e *echoTimes) ask(h host.Host) {
	if !e.awaited {
		e.awaited, e.sentAt = true, h.Now()
		e.peer.Echo(func() { e.awaited, e.last = false, h.Now()-e.sentAt })
	}
}

// took is the time of the last echo, or so far of the one that is on its way.
func (e *echoTimes) took(now time.Duration) time.Duration {
	if e.awaited {
		return now - e.sentAt
	}
	return e.last
}

// pressed reports whether the relay is overloaded by its own measure, which no one other relay can bring about.
func (s *Store) pressed() bool {
	return s.node.Overloaded() || s.node.Host.Now() < s.spare.pressedUntil
}

// seekSpare starts the reviews, which last for as long as chunks are rationed.
func (s *Store) seekSpare() {
	if !s.spare.review.IsSet() {
		for _, e := range s.cellmates() {
			e.ask(s.node.Host)
		}
		s.node.After(&s.spare.review, timers.SpareReview, s.reviewSpare)
	}
}

func (s *Store) reviewSpare() {
	s.payRation()
	now, mates := s.node.Host.Now(), s.cellmates()
	isLate := func(e *echoTimes) bool { return e.took(now) > e.peer.QuickestEcho()+timers.SpareQueue }
	if len(mates) == 2 && isLate(mates[0]) && isLate(mates[1]) {
		s.spare.pressedUntil = now + timers.Pressed
	}
	// A cellmate that has stalled has no say, as in admission.
	mates = slices.DeleteFunc(mates, func(e *echoTimes) bool { return e.took(now) > timers.StalledOwner })
	owed := s.ration.bodies+s.ration.files > 0
	switch {
	case !owed || len(mates) == 0 || slices.ContainsFunc(mates, isLate):
		s.spare.rate /= 2
	case !slices.ContainsFunc(mates, func(e *echoTimes) bool { return e.awaited }):
		s.spare.rate = min(max(2*s.spare.rate, firstSpare), mostSpare)
	}
	if s.spare.rate < firstSpare || !s.rationing() {
		s.spare.rate = 0
	}
	if s.rationing() && (owed || s.spare.rate > 0) {
		s.seekSpare()
	}
}

package blobstore

import (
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

const (
	firstSpare, mostSpare = 1 << 20, 1 << 30 // bytes a second
	// calmEchoes is how many are timed on a new link, to learn how quick it can be.
	calmEchoes = 3
)

// spare is what mail leaves for chunks.
type spare struct {
	rate   int // bytes a second
	mates  [3]*echoTimes
	review host.Alarm
}

// echoTimes are those of one link to a cellmate.
type echoTimes struct {
	peer     *mesh.Peer
	link     *mesh.Contact
	answers  int
	quickest time.Duration
	last     time.Duration
	awaited  bool
	sentAt   time.Duration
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
	if e.awaited {
		return
	}
	e.awaited, e.sentAt = true, h.Now()
	e.peer.Echo(func() {
		e.awaited, e.last = false, h.Now()-e.sentAt
		if e.answers++; e.answers == 1 || e.last < e.quickest {
			e.quickest = e.last
		}
	})
}

func (s *Store) timeNewLinks() {
	for _, e := range s.cellmates() {
		if e.answers < calmEchoes {
			e.ask(s.node.Host)
		}
	}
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
	owed := s.ration.bodies+s.ration.files > 0
	switch prompt, late := s.judgeEchoes(); {
	case late || !owed:
		s.spare.rate /= 2
	case prompt:
		s.spare.rate = min(max(2*s.spare.rate, firstSpare), mostSpare)
	}
	if s.spare.rate < firstSpare || !s.rationing() {
		s.spare.rate = 0
	}
	if s.rationing() && (owed || s.spare.rate > 0) {
		s.seekSpare()
	}
}

// judgeEchoes says neither while one is still on its way, and in time. A cellmate that has stalled has no say, as in admission.
func (s *Store) judgeEchoes() (prompt, late bool) {
	heard, awaited := false, false
	for _, e := range s.cellmates() {
		took := e.last
		if e.awaited {
			took = s.node.Host.Now() - e.sentAt
		}
		if took < timers.StalledOwner {
			heard, awaited, late = true, awaited || e.awaited, late || took > e.quickest+timers.SpareQueue
		}
	}
	return !awaited, late || !heard
}

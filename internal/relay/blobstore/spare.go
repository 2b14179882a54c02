package blobstore

import (
	"slices"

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
	rate   int // bytes a second
	review host.Alarm
}

// cellmates lists those to which there is a link.
func (s *Store) cellmates() []*mesh.Peer {
	if !s.node.Seated() {
		return nil
	}
	cell := s.mesh.Cell(s.node.Cell())
	return slices.DeleteFunc(cell[:], func(p *mesh.Peer) bool { return p == nil || !p.Open() })
}

// pressed reports whether the relay is overloaded by its own measure, for which no one other relay's word is enough.
func (s *Store) pressed() bool {
	late := 0
	for _, p := range s.cellmates() {
		if p.Queue() > timers.OwnerQueue {
			late++
		}
		if s.rationing() {
			p.TimeQueue()
		}
	}
	return s.node.Overloaded() || s.rationing() && late == 2
}

// seekSpare starts the reviews, which last for as long as chunks are rationed.
func (s *Store) seekSpare() {
	if !s.spare.review.IsSet() {
		for _, p := range s.cellmates() {
			p.TimeQueue()
		}
		s.node.After(&s.spare.review, timers.SpareReview, s.reviewSpare)
	}
}

func (s *Store) reviewSpare() {
	s.payRation()
	owed := s.ration.bodies+s.ration.files > 0
	// A cellmate that has stalled has no say, as in admission.
	mates := slices.DeleteFunc(s.cellmates(), func(p *mesh.Peer) bool { return p.Queue() > timers.StalledOwner })
	if owed && len(mates) > 0 && !slices.ContainsFunc(mates, func(p *mesh.Peer) bool { return p.Queue() > timers.SpareQueue }) {
		s.spare.rate = min(max(2*s.spare.rate, firstSpare), mostSpare)
	} else {
		s.spare.rate /= 2
	}
	if s.spare.rate < firstSpare || !s.rationing() {
		s.spare.rate = 0
	}
	if s.rationing() && (owed || s.spare.rate > 0) {
		s.seekSpare()
	}
}

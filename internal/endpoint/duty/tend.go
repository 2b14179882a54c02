package duty

import (
	"slices"
	"time"
)

const (
	tendEvery = 30 * time.Second
	idleEvery = time.Hour
	// keepClosed is longer than a revocation can reopen a call.
	keepClosed = suspectFor + time.Hour
	// seatsLast is how old a device lets its knowledge of its duty addresses' seats become. A call then needs no look-up.
	seatsLast = 24 * time.Hour
)

// Start goes on with the work that needs a link.
func (s *Set) Start() {
	s.started = true
	s.Review()
	for _, c := range s.all() {
		s.awaitRing(c)
	}
}

// Review follows a new profile, or a link after a time without one.
func (s *Set) Review() {
	if len(s.calls) > 0 || len(s.Addresses()) > 0 {
		s.tendWithin(0)
	}
}

func (s *Set) tendWithin(wait time.Duration) {
	if s.started {
		s.tending.NoLater(s.env.Host, s.env.Now()+wait, s.tend)
	}
}

func (s *Set) tend() {
	for _, desk := range s.Addresses() {
		s.persons.Watch(desk, seatsLast, false)
	}
	if c := s.calls[s.self()]; c != nil {
		s.repeat(c)
	}
	var trusted []string // the seats whose words a revocation would undo
	for _, c := range s.all() {
		s.askForEnd(c)
		isRecent := false
		for _, w := range c.words {
			isRecent = isRecent || s.since(w.atMs) < keepClosed
			if s.since(w.atMs) < suspectFor && w.seat != s.self() && !slices.Contains(trusted, w.seat) {
				trusted = append(trusted, w.seat)
			}
		}
		if !isRecent && !s.isOpen(c) {
			s.retire(c)
		}
	}
	s.check(trusted)
	if len(s.calls) > 0 {
		s.tendWithin(tendEvery)
	} else if len(s.Addresses()) > 0 {
		s.tendWithin(idleEvery)
	}
}

// check asks whether some seats have been revoked. A caller's link may be thin, so it asks more rarely than a seat.
func (s *Set) check(seats []string) {
	const callersGap = 5 * time.Minute
	if len(seats) == 0 || (!s.IsSeat() && s.checkedAt != 0 && s.env.Now()-s.checkedAt < callersGap) {
		return
	}
	s.checkedAt = s.env.Now()
	for _, seat := range seats {
		s.cards.RefreshRoutinely(seat, func(bool) {})
	}
}

// awaitRing tells the user when a call starts to ring.
func (s *Set) awaitRing(c *call) {
	if wait := s.ringsIn(c); s.started && wait > 0 {
		s.ringing.NoLater(s.env.Host, s.env.Now()+wait+time.Millisecond, func() {
			s.announce()
			for _, c := range s.all() {
				s.awaitRing(c)
			}
		})
	}
}

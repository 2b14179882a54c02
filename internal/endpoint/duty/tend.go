package duty

import (
	"maps"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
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
	s.started, s.startedAt = true, s.env.Now()
	s.Review()
	for _, c := range s.all() {
		s.awaitRing(c)
	}
}

// Review follows a new profile or roster, or a link after a time without one.
func (s *Set) Review() {
	s.checkedAt = 0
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
		if s.followEnd(c); s.isOpen(c) {
			s.followAddresses(c)
			s.repeat(c)
		}
	}
	seats, addresses := make(map[string]bool), make(map[string]bool) // that a revocation would change some call by
	for _, c := range s.all() {
		s.askForEnd(c)
		s.repeatForHer(c)
		isRecent, isOpen := c.press == id{} && s.since(c.addedMs) < keepClosed, s.isOpen(c)
		for _, w := range c.words {
			isRecent = isRecent || s.since(w.atMs) < keepClosed
			if (isOpen || s.since(w.atMs) < suspectFor) && w.seat != s.self() {
				seats[w.seat] = true
			}
		}
		if isOpen && (s.IsSeat() || c.device == s.self()) {
			for _, of := range c.addresses() {
				addresses[of] = true
			}
			s.ringIfAlone(c)
		}
		if !isRecent && !isOpen {
			s.retire(c)
		}
	}
	if _, isVouched := s.cards.Duty(); !isVouched { // any profile may be the true one, and the form must name its addresses
		for _, of := range slices.Concat(s.cards.EveryDuty()...) {
			addresses[of] = true
		}
	}
	s.check(seats, addresses)
	s.checkCallers()
	if len(s.calls) > 0 {
		s.tendWithin(tendEvery)
	} else if len(s.Addresses()) > 0 {
		s.tendWithin(idleEvery)
	}
}

// checkCallers asks in turn whether the phones of open calls have been revoked, since a thief may have made one.
func (s *Set) checkCallers() {
	const atOnce = 2
	open := slices.DeleteFunc(s.all(), func(c *call) bool { return !s.IsSeat() || !s.isOpen(c) || s.cards.View(c.device).Excludes(c.key) })
	for range min(len(open), atOnce) {
		s.callersChecked++
		s.cards.RefreshRoutinely(open[s.callersChecked%len(open)].device, func(bool) {})
	}
}

// ringIfAlone spares a call its wait for a first address that has no dispatcher.
func (s *Set) ringIfAlone(c *call) {
	if s.IsSeat() && s.ringsIn(c) > 0 && s.areUnstaffed(c.desks[:1]) {
		c.ringMs = s.nowMs()
		s.save(c)
	}
}

// check asks whether some seats still work, and whether some addresses have any. A caller's link may be thin, so it asks more
// rarely than a seat.
func (s *Set) check(seats, addresses map[string]bool) {
	const callersGap = 5 * time.Minute
	if len(seats)+len(addresses) == 0 || (!s.IsSeat() && s.checkedAt != 0 && s.env.Now()-s.checkedAt < callersGap) {
		return
	}
	s.checkedAt = s.env.Now()
	for _, of := range slices.Sorted(maps.Keys(addresses)) {
		s.survey(of)
		if s.IsSeat() {
			s.persons.Watch(of, repeatUntaken, false)
		}
		for _, seat := range s.seatsToCheck(of) {
			seats[seat] = true
		}
	}
	for _, seat := range slices.Sorted(maps.Keys(seats)) {
		if s.cards.Usable(seat) != nil {
			s.cards.RefreshRoutinely(seat, func(bool) {})
		} else if !s.doubted[seat] {
			s.doubt(seat)
		}
	}
}

// seatsToCheck has one working seat of an address, since one is enough to show that it has a dispatcher. A caller that is about to
// write to them all will hear of any revocation that way.
func (s *Set) seatsToCheck(of string) []string {
	seats := s.seats([]string{of})
	if own := s.calls[s.self()]; own != nil && !own.delivered && s.since(own.calledMs) < tendEvery {
		return nil
	}
	return seats[:min(len(seats), 1)]
}

// doubt follows a seat whose card is void. Its words stand if another enroller has signed for its key since, and otherwise they may be a thief's.
func (s *Set) doubt(seat string) {
	s.doubted[seat] = true
	s.cards.Seek(seat, func(error) {
		s.env.Host.After(0, func() {
			delete(s.doubted, seat)
			s.dropWords(seat, func(key wire.KeyID) bool { return !s.cards.View(seat).Holds(key) })
		})
	})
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

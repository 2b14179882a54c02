package ways

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
)

// An Outlook says from when the device is short, unless it hears more by then. Either time may have passed.
type Outlook struct {
	Relays  time.Duration // it lacks two home relays, a freshness proof, or the word of two thirds of the relays
	Mirrors time.Duration // no mirror answers
	Linked  bool          // it has the home relays and the proof
	// Settles is when a device that has started or woken will have had the time that its link needs for all of those.
	Settles time.Duration
}

// A state says which ways are in use. An end of the shortage leads from any later one back to settled.
type state uint8

const (
	stopped   state = iota // the device is offline, or has not started yet
	settled                // a dial tries the way that last worked, and the direct one
	short                  // the same, since most faults pass by themselves, and a watcher learns of each bridge that is called
	searching              // a dial tries every way
	exhausted              // the same, and they have all had their time, so the user is told
)

// A search is the device's progress through those states.
//
// A way that connects may still lead only to liars, or stall each link once it is open. So while the device is short
// of relays, time passes in trials. The ways that connected during one go last at its end.
type search struct {
	state     state
	stateAt   time.Duration
	trialAt   time.Duration // when the present trial began
	trials    int           // that have begun in this shortage
	linked    bool          // Outlook.Linked has held at some time in this shortage
	reviewing host.Alarm
}

// Start begins with the direct way, since the network may have changed. A command has no time for that, and
// begins where the last one ended unless the hour is over.
func (s *Set) Start(brief bool) {
	s.enter(settled)
	age := s.Clock().Wall.Sub(s.stored.lastSince)
	if (brief || s.onlyIndirect()) && s.last != s.order[0] && age >= 0 && age < timers.WayReturn {
		s.putFirst(s.last)
		s.planReturn(timers.WayReturn - age)
	}
}

func (s *Set) enter(next state) { s.state, s.stateAt = next, s.Now() }

func (s *Set) hasChoice() bool { return s.state != stopped && (len(s.usual) > 1 || s.onlyIndirect()) }

// Review makes the changes of state that are due. Call it when the Outlook may have changed.
func (s *Set) Review() {
	if !s.hasChoice() {
		return
	}
	outlook := s.hooks.Outlook()
	if s.due(outlook.Relays) {
		s.reviewTrial(outlook)
	} else if s.trials > 0 {
		if s.last.demoted {
			s.putFirst(s.last)
		}
		s.endTrials()
	}
	if !s.due(min(outlook.Relays, outlook.Mirrors)) {
		s.enter(settled)
		return
	}
	if s.state == settled {
		s.enter(short)
	}
	if s.state == short && s.due(max(s.stateAt, outlook.Settles)+timers.ShortGrace) {
		s.beginSearch()
	}
	if s.state == searching && s.due(s.stateAt+s.Spread()+s.gap(linkTrips)) {
		s.enter(exhausted)
		s.After(0, s.hooks.Changed)
	}
}

// due reports whether a time has come, and makes sure of a review then if not.
func (s *Set) due(at time.Duration) bool {
	if at > s.Now() {
		s.reviewing.NoLater(s.Host, at, s.Review)
	}
	return at <= s.Now()
}

// Hurry ends the grace of a device that is short. It is about to give up on those who are silent.
func (s *Set) Hurry() {
	s.Review()
	if s.state == short {
		s.beginSearch()
	}
}

// useNewWays tries them at once, if the device is short.
func (s *Set) useNewWays() {
	s.Review()
	if s.state >= short {
		s.beginSearch()
		s.Review()
	}
}

func (s *Set) beginSearch() {
	s.enter(searching)
	s.tryAgain()
}

func (s *Set) tryAgain() {
	s.After(0, func() { // the links and the sweep call Review in the middle of their own work
		for _, r := range slices.Clone(s.races) {
			r.advance()
		}
		s.hooks.TryAgain()
	})
}

func (s *Set) reviewTrial(outlook Outlook) {
	if s.trials == 0 {
		s.beginTrial()
	}
	if s.trials == 1 {
		s.trialAt = max(s.trialAt, outlook.Settles)
	}
	if outlook.Linked && !s.linked { // the way that has brought the links back has yet to bring the roll
		s.linked, s.trialAt = true, max(s.trialAt, s.Now())
		if s.state >= searching {
			s.After(0, s.hooks.CallRoll)
		}
	}
	// A gate that carries some relays well may be hiding the others, though nothing has been dialled through it lately.
	hiding := outlook.Linked && s.last != s.direct && !s.last.demoted
	if !s.due(s.trialEnd(hiding)) {
		return
	}
	failed := func(w *way) bool { return w.connected || (hiding && w == s.last) }
	if slices.ContainsFunc(s.order, failed) {
		for _, w := range s.order {
			w.demoted = w.demoted || failed(w)
		}
		// If all have connected, the one that had the first pick of the dials must still lose its place.
		first := s.order[slices.IndexFunc(s.order, failed)]
		s.putLast(failed)
		s.putLast(func(w *way) bool { return w == first })
		s.planReturn(timers.WayReturn)
		s.tryAgain()
	}
	s.beginTrial()
	s.due(s.trialEnd(false))
}

func (s *Set) trialEnd(hiding bool) time.Duration {
	if hiding { // a slow link needs the rest of P3's minute for the next way
		return s.trialAt + timers.ShortGrace
	}
	length := timers.WayTrial
	if s.trials > len(s.order) {
		length = timers.LaterWayTrial
	}
	return s.trialAt + max(length, 2*s.gap(linkTrips))
}

func (s *Set) beginTrial() {
	s.trials, s.trialAt = s.trials+1, s.Now()
	for _, w := range s.order {
		w.connected = false
	}
}

func (s *Set) endTrials() {
	s.trials, s.linked = 0, false
	for _, w := range s.order {
		w.demoted = false
	}
}

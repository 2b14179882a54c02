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
	Unheard time.Duration // for how long it has been asking its relays for an answer, if none has come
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
type search struct {
	state     state
	stateAt   time.Duration
	shortage  shortage
	linked    bool // as in the last Outlook
	retrying  host.Alarm
	reviewing host.Alarm
}

// Start begins with the direct way, since the network may have changed. A command has no time for that, and
// begins where the last one ended unless the hour is over.
func (s *Set) Start(brief bool) {
	s.enter(settled)
	s.fallBack() // the last run may have ended just after it stored a roster
	if brief {
		s.planLookout(0)
	}
	s.planLookout(timers.ShortGrace) // the first links go first
	age := s.Clock().Wall.Sub(s.stored.lastSince)
	if (brief || s.onlyIndirect()) && s.last != s.order[0] && age >= 0 && age < timers.WayReturn {
		s.putFirst(s.last)
		s.planReturn(timers.WayReturn - age)
	}
}

func (s *Set) enter(next state) { s.state, s.stateAt = next, s.Now() }

// HasChoice reports whether the device has any other way than the direct one.
func (s *Set) HasChoice() bool { return s.state != stopped && (len(s.usual) > 1 || s.onlyIndirect()) }

// Review makes the changes of state that are due. Call it when the Outlook may have changed.
func (s *Set) Review() {
	if !s.HasChoice() {
		return
	}
	outlook := s.hooks.Outlook()
	s.reviewTrials(outlook)
	if !s.due(min(outlook.Relays, outlook.Mirrors)) {
		s.enter(settled)
		return
	}
	if s.state == settled {
		s.enter(short)
		s.stateAt -= min(outlook.Unheard, timers.ShortGrace/2)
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
	s.env.Log.Debug("trying every way to the relays")
	s.enter(searching)
	s.tryAgain()
}

func (s *Set) tryAgain() {
	s.freeAt = max(s.freeAt, s.Now()+timers.FirstRedial) // the home relays go first
	s.retrying.Set(s.Host, s.Now(), func() {             // the links and the sweep call Review in the middle of their own work
		s.hooks.TryAgain()
		s.advanceRaces()
	})
}

func (s *Set) advanceRaces() {
	for _, canWait := range []bool{false, true} {
		for _, r := range slices.Clone(s.races) {
			if r.canWait == canWait {
				r.advance()
			}
		}
	}
}

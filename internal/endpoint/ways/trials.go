package ways

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
)

// A way that connects may still lead only to liars, or stall each link once it is open. So while the device is short
// of relays, each way that connects is on trial. It goes last if the shortage outlasts that.
type trial struct {
	beganAt, length time.Duration // the length is zero unless a trial is on
	demoted         bool          // it has failed one in this shortage
	demotedAt       time.Duration
}

// A shortage says how far the device is from having enough relays.
type shortage uint8

const (
	noShortage shortage = iota
	ofLinks             // it lacks home relays or a proof
	ofWord              // it has had those at some time in this shortage, but not the word of enough relays
)

// tryOut follows a connection by a way.
func (s *Set) tryOut(w *way) {
	if s.shortage == noShortage || w.length > 0 {
		return
	}
	w.beganAt, w.length = s.Now(), max(timers.WayTrial, 2*s.gap(linkTrips))
	if w.demoted {
		w.length += timers.LaterWayTrial
	}
	s.due(w.beganAt + w.length)
}

func (s *Set) reviewTrials(outlook Outlook) {
	// If the links are lost too, the word may only have been late for a break in the device's own network.
	if s.linked && !outlook.Linked && s.last.reachedAt <= s.last.beganAt {
		s.last.length = 0
	}
	s.linked = outlook.Linked
	if !s.due(outlook.Relays) {
		if s.last.demoted {
			s.putFirst(s.last)
		}
		s.endTrials()
		return
	}
	s.shortage = max(s.shortage, ofLinks)
	if outlook.Linked && s.shortage == ofLinks {
		s.awaitWord()
	}
	for _, w := range slices.Clone(s.order) {
		from := w.beganAt
		if !w.demoted {
			from = max(from, outlook.Settles)
		}
		if w.length > 0 && s.due(from+w.length) {
			s.demote(w)
		}
	}
}

// awaitWord gives the way that carries the links a new trial, in which to bring the roll. A gate may be hiding the other
// relays, and gets less time than the direct way, since a slow link needs the rest of P3's minute for the next.
func (s *Set) awaitWord() {
	s.shortage, s.last.length = ofWord, 0
	s.tryOut(s.last)
	if s.last != s.direct {
		s.last.length = timers.ShortGrace
	}
	if s.state >= searching {
		s.After(0, s.hooks.CallRoll)
	}
}

func (s *Set) demote(failed *way) {
	s.env.Log.Debug("a way has left this device short", "way", s.describe(failed).String())
	failed.trial = trial{demoted: true, demotedAt: s.Now()}
	s.putLast(func(w *way) bool { return w == failed })
	s.planReturn(timers.WayReturn)
	s.tryAgain()
}

// Undecided reports whether a way is in its first trial, after which the silent relays will be tried by another.
// Until then their silence shows nothing.
func (s *Set) Undecided() bool {
	untested := slices.DeleteFunc(slices.Clone(s.order), func(w *way) bool { return w.demoted })
	return s.retrying.IsSet() || (len(untested) > 1 && slices.ContainsFunc(untested, func(w *way) bool { return w.length > 0 }))
}

func (s *Set) endTrials() {
	s.shortage = noShortage
	for _, w := range s.order {
		w.trial = trial{}
	}
}

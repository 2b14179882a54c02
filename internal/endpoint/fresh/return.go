package fresh

import (
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
)

// When a blackout ends, a whole fleet is in the middle of its sweeps, each with up to a hundred dials open. One roll tells
// as much as all their handshakes. So at the first sign of the network a quick link's visits wait a moment for it.
type blackout struct {
	dark       bool // nothing has been heard, and the roll is overdue
	returnedAt time.Duration
}

// lookForReturn allows one such wait in each of P3's minutes, since a liar can fall silent and speak as it likes.
func (s *sweep) lookForReturn() {
	now := s.env.Now()
	answered := s.answeredAt != 0 && now < s.answeredAt+timers.LongestTrip
	switch {
	case s.links.Silent() && !answered:
		s.dark = s.rolledAt != 0 && now > s.rolledAt+timers.KeepAlive
		return
	case !s.dark:
		return
	}
	s.dark = false
	slow := s.slow()
	if answered { // a dial that has sat out the blackout makes the link seem slow
		slow = s.lastTrip > timers.ThinTurn/4 && (slow || s.lastTrip > timers.ThinTurn)
	}
	if slow || s.returnedAt != 0 && now < s.returnedAt+timers.Unbroken {
		return
	}
	if left, dials := s.lastChance(); dials > 0 && left < timers.AfterBlackout+time.Duration(dials)*linkTime(s.links, dialBytes) {
		return
	}
	s.returnedAt = now
	for _, p := range s.links.Guests() {
		p.LetHomeGoFirst()
	}
}

// heldUntil is the earliest time for any visit. A search in a hurry calls the roll itself, and a short wake has no time for more.
func (s *sweep) heldUntil() time.Duration {
	if s.returnedAt == 0 || s.progress.hurried() {
		return s.pausedUntil
	}
	return max(s.pausedUntil, s.returnedAt+timers.AfterBlackout)
}

// callAfterReturn takes the first home path that has worked since. A guest would be closed before it had answered.
func (s *search) callAfterReturn() {
	at := s.sweep.returnedAt
	for _, p := range s.links.Ranked() {
		if p.AtHome() && s.roll.round < at && p.HeardAt() >= at && s.roll.takes(p) {
			s.roll.begin(p)
		}
	}
}

package links

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/roster"
)

// When a whole cell connects at once, its relays need many seconds for the handshakes. One link to a
// home relay brings a device its mail, its roster and its proofs, so every device's first link must
// go before anyone's second. A device therefore insists on one dial, and marks the others as patient.
// A busy relay puts those off, and says when to come back. Until then the device counts that relay as
// reached, and looks for no tunnel or guest in its place, which would only add to the load.
//
// The relay's word proves nothing, so a device is patient only while it has a link and fresh proofs.

// NoteProof takes the time at which the device asked for its latest good proof.
func (l *Set) NoteProof(askedAt time.Duration) { l.proofAskedAt = askedAt }

// putOff takes a relay's word that it is busy. That is no failure: the relay is there.
func (l *Set) putOff(p *Path, wait time.Duration) {
	a, now := p.attempt(), l.env.Now()
	wait = min(max(wait, timers.FirstRedial), host.LongestPutOff)
	if a.busyAt == 0 || now > a.busyAt+2*timers.LongestPatience {
		a.busySince = now
	}
	a.busyAt = now
	// A relay that is still short of appointments after minutes has far more callers than it can take. If they all
	// kept coming back at its word, refusing them would take all its time.
	if wait >= host.LongestBook/2 && now > a.busySince+timers.LongestPatience {
		wait = min(wait*(timers.LongestPatience/host.LongestBook), timers.LongestPatience)
	}
	if a.putOffUntil == 0 {
		a.putOffSince = now
	}
	a.putOffUntil = now + wait
	l.joinLine(wait)
	if p.direct() {
		a.failures = 0
	}
	l.thirdAfterPutOff(wait)
	l.turns.refused(p)
	l.Close(p)
	l.keepAppointment()
	l.Tend()
}

// patientUntil is how long the device can do without what an attempt would bring.
func (l *Set) patientUntil(a *attempt) (until time.Duration) {
	if a.insisting {
		return 0
	}
	if home := l.mailLead(); home != nil {
		// A link that has just opened has had no time to bring a proof.
		oldest := home.since
		for _, p := range l.ranked {
			if p.AtHome() {
				oldest = min(oldest, p.since)
			}
		}
		until = max(l.proofAskedAt+timers.ProofOverdue, oldest+timers.SlowestPick)
	}
	for _, s := range l.seats {
		switch p := s.direct.path; {
		case p == nil || p.patient || p.Opened():
		case p.Dialling():
			until = max(until, p.since+l.DialGrace())
		default:
			until = max(until, l.lineEnds(p))
		}
	}
	if a.putOffUntil != 0 {
		until = min(until, a.putOffSince+timers.LongestPatience)
	}
	return until
}

// Awaits reports whether a home relay has no path, and the device is waiting to dial it again.
func (l *Set) Awaits(relay roster.Key) bool {
	return slices.ContainsFunc(l.seats, func(s *seat) bool {
		return s.relay.Key == relay && s.direct.path == nil && s.tunnel.path == nil && l.env.Now() >= l.banEnd(s)
	})
}

// Insist ends that wait, for a relay that has not been heard in any other way. It may be the only honest one (P3).
func (l *Set) Insist(relay roster.Key) {
	for _, s := range l.seats {
		if s.relay.Key == relay {
			s.spareUntil, s.heldUntil, s.direct.retryAt, s.direct.insisting = 0, 0, 0, true
		}
	}
	l.tending.NoLater(l.env.Host, l.env.Now(), l.Tend)
}

// RetryHome has each home relay that has failed dialled again now, as one that is yet to be tried.
func (l *Set) RetryHome() {
	l.redial(func(*Path) bool { return false })
	l.tending.NoLater(l.env.Host, l.env.Now(), l.Tend)
}

// Busy reports whether a home relay has put the device off, and has not let it in yet.
func (l *Set) Busy() bool {
	return slices.ContainsFunc(l.seats, func(s *seat) bool { return s.direct.putOffUntil != 0 })
}

// comeBackAt is when an attempt that was put off is made again.
func (l *Set) comeBackAt(a *attempt) time.Duration {
	if a.putOffUntil == 0 {
		return 0
	}
	return min(a.putOffUntil, l.patientUntil(a))
}

// promised counts the home relays that the device is content to wait for.
func (l *Set) promised() (seats int) {
	if !slices.ContainsFunc(l.ranked, (*Path).AtHome) {
		return 0
	}
	for _, s := range l.seats {
		a := &s.direct
		until := min(a.putOffUntil+l.DialGrace(), l.patientUntil(a))
		if a.putOffUntil != 0 && l.env.Now() < until {
			l.tending.NoLater(l.env.Host, until, l.Tend)
			seats++
		}
	}
	return seats
}

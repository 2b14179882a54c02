package links

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
)

// A start dials two home relays together, which are enough for mail, and learns from them whether the cell is busy.
// If it is, the third is put off without a call, since even a refusal costs a quarter of a handshake. Otherwise the third
// is dialled as soon as one of the two has let the device in, has failed, or lags behind the other.

// heldThird returns the third seat until it is first dialled, and then nil.
func (l *Set) heldThird() *seat {
	if l.third != nil && (l.third.direct.path != nil || l.third.direct.failures > 0) {
		l.third = nil
	}
	return l.third
}

func (l *Set) holdThirdFor(wait time.Duration) {
	if s := l.heldThird(); s != nil {
		s.heldUntil = l.env.Now() + wait
		l.tending.NoLater(l.env.Host, s.heldUntil, l.Tend)
	}
}

// thirdAfterConnect gives the other dial a moment to connect too, and then gives both their time for a handshake.
func (l *Set) thirdAfterConnect(trip time.Duration) {
	if slices.ContainsFunc(l.seats, func(s *seat) bool { return s.direct.path != nil && s.direct.path.Dialling() }) {
		l.holdThirdFor(min(trip/2+timers.RelaysWork, timers.QuietLink))
	} else {
		l.holdThirdFor(l.DialGrace())
	}
}

// thirdAfterPutOff books the third for somewhat later than the relay that is busy, so that it waits as one that was put off does.
func (l *Set) thirdAfterPutOff(wait time.Duration) {
	if s := l.heldThird(); s != nil && s.direct.putOffUntil == 0 {
		s.heldUntil = 0
		s.direct.putOffSince, s.direct.putOffUntil = l.env.Now(), l.env.Now()+min(wait+l.crowd.draw(wait), host.LongestPutOff)
	}
}

// thirdAfterOpening keeps that booking only if this relay had a line too, since the other may be lying.
func (l *Set) thirdAfterOpening(p *Path) {
	if s := l.heldThird(); s != nil && p.queued < host.PatientQueue/2 {
		s.direct.putOffUntil = 0
	}
	l.holdThirdFor(0)
}

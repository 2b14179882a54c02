package links

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
)

// A cell of 50,000 that starts at once has time for one handshake and three refusals a device in its first minute. So a relay
// whose line is full books even a caller that cannot wait. If another home relay has said that it is busy too, a device that
// has no link makes that one call, and leaves the rest until others have had their first links. The sweep's visits go on (P3).
type booking struct {
	attempt    *attempt
	madeAt     time.Duration
	at, others time.Duration // when that is dialled, and when anything else may be
}

func (l *Set) book(p *Path, wait time.Duration) {
	b, now := &l.booking, l.env.Now()
	if l.Connected() {
		return
	}
	if now > b.others {
		b.others = now + host.LongestBooking + 10*time.Second + l.crowd.draw(host.LongestPutOff)
	}
	p.attempt().busyAt = now
	if at := now + min(wait, host.LongestBooking); b.at <= now || at < b.at {
		b.attempt, b.madeAt, b.at = p.attempt(), now, at
	}
	b.others = max(b.others, b.at+host.LongestQueue)
}

// awaitBooking is the earliest time for an attempt or, if that is nil, for a guest.
func (l *Set) awaitBooking(a *attempt) time.Duration {
	b := &l.booking
	agrees := func(s *seat) bool {
		return &s.direct != b.attempt && s.direct.busyAt != 0 && s.direct.busyAt > b.others-3*host.LongestBooking
	}
	switch {
	case b.attempt == nil:
		return 0
	case !slices.ContainsFunc(l.seats, agrees): // the other dial's answer may be just behind
		return b.madeAt + timers.QuietLink
	case a == b.attempt:
		return b.at
	}
	return b.others
}

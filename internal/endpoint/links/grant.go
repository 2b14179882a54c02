package links

import (
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A relay may send as much new mail as it has, and answers to the device's requests. It may also
// repeat what another relay has brought. Beyond that it is granted a little of the downlink, for rosters
// and notices. A relay that overruns its grant is keeping mail and rosters from the device, and its path
// is closed.

type grant struct {
	read    int64 // of the link's bytes, as last seen
	readAt  time.Duration
	latest  int           // bytes in the last read
	spent   int           // bytes that nothing has paid for yet
	timeout time.Duration // the retry timeout from before those bytes, since a flood lengthens it
	overrun host.Alarm
}

const (
	// The grant is a quarter of the link's rate only up to slowGrant bytes a second. A slow link's rate can be
	// overestimated several times, since small exchanges hide in the noise of its round trip.
	slowGrant = 1000
	// answersBytes is the most that honest answers to one request come to, but for a name's records.
	answersBytes = 512
)

// allow pays for what a relay has sent, or will send.
func (g *grant) allow(bytes int) { g.spent = max(g.spent-bytes, -2*wire.MaxPart) }

// Allow pays for what a relay has sent, or will send.
func (g *grant) Allow(bytes int) { g.allow(bytes) }

// Excuse pays for true mail that the device could not take yet.
func (p *Path) Excuse(frame wire.Frame) { p.allow(Cost(frame)) }

// meter charges a path for what it has brought since it was last heard.
func (p *Path) meter() {
	l := p.set
	now, read := l.env.Now(), p.link.BytesRead()
	if p.spent > 0 {
		p.spent = max(p.spent-int((now-p.readAt).Seconds()*float64(max(min(l.budget.BestRate()/4, slowGrant), l.budget.BestRate()/32))), 0)
	}
	if p.spent <= 0 {
		p.timeout = min(l.budget.RetryTimeout(), timers.LongestTrip)
	}
	p.latest = int(read - p.read)
	p.spent, p.read, p.readAt = p.spent+p.latest, read, now
	// The frames that these bytes hold may still turn out to be new mail.
	if p.overruns() && !p.overrun.IsSet() {
		l.env.After(&p.overrun, p.timeout, func() { p.enforceGrant() })
	}
}

// overruns reports whether the relay has sent more than its grant. It allows for one window of repeats,
// which a relay that has just lost the lead had in flight. Each recent ban halves that allowance, since a
// flood drives up the estimates from which the window is worked out.
func (p *Path) overruns() bool {
	window := int(2 * p.timeout.Seconds() * float64(p.set.budget.BestRate()))
	return p.spent > 3*wire.MaxPart+window>>p.recentBans()
}

func (p *Path) recentBans() int {
	if s := p.seat; s != nil && p.set.env.Now() < s.bannedUntil+timers.LongestBan {
		return s.overruns
	}
	return 0
}

func (p *Path) enforceGrant() {
	l := p.set
	if !p.overruns() {
		return
	}
	l.env.Log.Warn("a relay sends far more than it was asked for", "relay", p.relay.Name)
	if s := p.seat; s != nil {
		// The first time may be chance, such as a long roster that three relays sent at once.
		bans := p.recentBans()
		s.bannedUntil, s.overruns = l.env.Now()+pace.Backoff(timers.FirstBan, 2*bans, timers.LongestBan), bans+1
	}
	l.Fail(p)
}

// Earned notes that a relay has brought something new, which pays for all that it has sent, and for
// the others' copies of it.
func (p *Path) Earned() {
	earned := max(p.spent, p.latest)
	for _, other := range p.set.ranked {
		if other != p {
			other.allow(earned)
		}
	}
	p.spent, p.latest = min(p.spent, 0), 0
}

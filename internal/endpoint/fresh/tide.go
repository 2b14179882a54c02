package fresh

import (
	"cmp"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/scale"
)

// A vast network's visits can be more than its relays' machines take in. They then drown the roll that would end them. P3 allows no
// fewer, and a device cannot tell an overload from liars. But P3 does not say when in its minute a relay is tried. So once a relay has
// itself left a datagram unanswered, all devices visit it in the same few seconds by the clock, which are the tide. Between two tides it
// has quiet, and gets back on the roll. The clock only places the tide, so a false one stretches no gap between two visits.

// tideSlots is how many turns a tide has. The relays of one are visited in one step.
const tideSlots = 24

// tidal reports whether a relay is left to the tide. A search in a hurry still tries the few that a roll lacks.
func (s *sweep) tidal(t *target) bool {
	return t.strained && t.falseClaims == 0 && s.vast() && !(s.progress.hurried() && s.rolled && scale.Factor*s.absent <= few)
}

// hadFirstTries reports whether a relay's first datagrams and its first dial could no longer be in time.
func (s *sweep) hadFirstTries(t *target, now, lastTry time.Duration) bool {
	end := max(t.clearAt+lastTry, t.firstAskedAt+timers.FirstPass+timers.LossyDial)
	return !s.progress.hurried() && t.asks > 0 && now > end
}

// lastUsualTry is how long after its last word a relay keeps its usual visits. If only one machine loses them it may be flooded, to hide
// a roster that came just before the next roll. It then keeps them to the end of that roster's minute.
func (s *sweep) lastUsualTry() time.Duration {
	losing := 0
	for _, t := range s.targets {
		if t.asks > 1 {
			losing++
		}
	}
	if losing > few {
		return timers.DialDue
	}
	return timers.KeepAlive + timers.DialDue
}

// A tide is given by a time at which one begins.
type tide time.Duration

// turn is a relay's time in the first tide that begins a moment after some time.
func (begins tide) turn(t *target, after time.Duration) time.Duration {
	after += timers.QuietLink
	wait := (time.Duration(begins) - after) % timers.TidePeriod
	if wait < 0 {
		wait += timers.TidePeriod
	}
	return after + wait + timers.TideLength/tideSlots*time.Duration(t.lot%tideSlots)
}

// visitByTide sends the tide's datagrams, and dials the relays that have not answered.
func (s *sweep) visitByTide() {
	var asks, dials []visit
	if s.vast() {
		asks, dials = s.tideVisits()
	}
	s.mostlyTidal = 2*len(asks) > len(s.targets)
	s.links.RollFirst(s.mostlyTidal)
	if len(asks) == 0 {
		return
	}
	s.inTurn(asks, &s.askedAt, s.askGap(), func(t *target) {
		s.ask(t)
		scale.Asked(s.env.Identity.Name, t.relay, s.env.Keeper.NewestRank())
	})
	gap := max(s.askGap(), s.linkTime(probeBytes+dialBytes)) // handshakes wait for their turns on the link
	if s.thin() {
		gap = s.dialGap()
	}
	if !s.links.AwaitsRoster() {
		s.inTurn(dials, &s.dialledAt, gap, s.dial)
	} else {
		s.stepBy(s.env.Now() + time.Second)
	}
}

func (s *sweep) tideVisits() (asks, dials []visit) {
	now, repeatWait := s.env.Now(), s.repeatWait()
	phase := time.Duration(s.env.Keeper.Latest().UnixNano()) % timers.TidePeriod
	begins := tide((now - phase).Round(timers.RushGap)) // the two clocks are not read in one instant
	lastTry := s.lastUsualTry()
	for _, t := range s.targets {
		t.strained = t.strained || s.hadFirstTries(t, now, lastTry)
		if !s.tidal(t) || s.probes.Pending(t.relay.Key) {
			continue
		}
		at := begins.turn(t, t.askedAt)
		if t.asks > 0 && t.asks < quickAsks && now < t.firstAskedAt+timers.FirstPass { // it answered last time, so it has all its repeats
			at = min(at, t.askedAt+repeatWait)
		}
		asks = append(asks, visit{t, at})
		if t.guest == nil && t.state != unvisited && (!t.home || s.links.Awaits(t.relay.Key)) {
			// A slow link may have had no time for the first dial. That one is due in the tide of the first datagram, or the next.
			after := max(t.dialledAt, t.heardAt, t.firstAskedAt-2*timers.TideLength)
			if s.links.Revoked() {
				after += timers.IdlePass
			}
			dials = append(dials, visit{t, begins.turn(t, after) + timers.TideGrace})
		}
	}
	return asks, dials
}

// inTurn makes a volley of the visits that are due, if a gap has passed since the last, and asks for the next step.
func (s *sweep) inTurn(visits []visit, lastAt *time.Duration, gap time.Duration, leave func(*target)) {
	if len(visits) == 0 {
		return
	}
	slices.SortStableFunc(visits, func(a, b visit) int { return cmp.Compare(a.by, b.by) })
	now, most, made := s.env.Now(), s.volleySize(), 0
	if at := s.roomAt(visit{by: max(visits[0].by, *lastAt+gap, s.pausedUntil)}); at > now {
		s.stepBy(at)
		return
	}
	if s.slow() {
		most = 1
	}
	for ; made < min(most, len(visits)) && visits[made].by <= now; made++ {
		leave(visits[made].target)
	}
	*lastAt += time.Duration(scale.Factor*made-1) * gap
	s.stepBy(*lastAt + gap)
}

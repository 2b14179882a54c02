package fresh

import (
	"time"

	"tideline.example/driftwood/internal/endpoint/budget"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/scale"
	"tideline.example/driftwood/internal/protocol/wire"
)

// In a vast network one device's sweep takes more packets than all else that it does in an hour. If a few devices in a hundred sweep,
// they drown the others' rolls. So no visit leaves there before the roll's last answer is due.
//
// Relays that lose packets also make a link seem thin, and a thin link begins its sweep early. Nobody repeats a datagram, so only
// datagrams can show that such a network's link has slowed.
type vastLink struct {
	bestRate     int // that it has seemed to have
	lateInARow   int // answers to datagrams
	lastRollTrip time.Duration
}

// lateEnough answers in a row show a thin link, unless it has had fewer in all.
const lateEnough = 3

// wholeRoll is how long after a call its last answer leaves.
const wholeRoll = wire.FreshnessWait + wire.LastRoll

// vast reports whether a thin link could not ask all relays within the minute.
func (s *sweep) vast() bool { return scale.Factor*len(s.targets) > thinAsks }

func (v *vastLink) noteTrip(trip time.Duration) {
	if v.lateInARow++; trip < timers.ThinTurn/2 {
		v.lateInARow = 0
	}
}

func (v *vastLink) noteRate(b *budget.Budget) {
	if !b.Thin() {
		v.bestRate = max(v.bestRate, b.SweepRate())
	}
}

// rollTrip takes a roll's time, and returns what that says of the link. A vast fleet that timed all its paths again after
// one late roll would add a fifth to the load that made it late.
func (s *sweep) rollTrip(trip time.Duration) time.Duration {
	before := s.lastRollTrip
	if s.lastRollTrip = trip; !s.vast() {
		return trip
	}
	return min(trip, max(before, s.links.Budget().RoundTrip()))
}

// onlyLoses reports whether lost packets may explain all the link's delays.
func (s *sweep) onlyLoses() bool {
	return s.vast() && s.lateInARow < min(lateEnough, max(len(s.answers), 1)) && !s.blocksDatagrams()
}

func (s *sweep) thin() bool { return s.links.Budget().Thin() && !s.onlyLoses() }

func (s *sweep) queued() bool { return s.links.Queued() && !s.onlyLoses() }

// rate is that at which the search may send.
func (s *sweep) rate() int {
	if s.onlyLoses() {
		return max(s.links.Budget().SweepRate(), s.bestRate, budget.GuessedRate)
	}
	return s.links.Budget().SweepRate()
}

func (s *sweep) linkTime(bytes int) time.Duration { return pace.Transfer(bytes, s.rate()) }

// awaitsWholeRoll reports whether a search that could visit early gives the roll all its time first. A short run cannot.
func (s *sweep) awaitsWholeRoll() bool {
	return s.vast() && s.calledAt != 0 && !(s.progress.eager && s.progress.hurried()) && (!s.rolled || scale.Factor*s.absent > few)
}

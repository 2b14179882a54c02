package ways

import (
	"errors"
	"maps"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
)

// A device that has not needed its bridges, and to which neither they nor the relays answer, has most likely lost its network.
// A call to a bridge that is under way when that returns shows the bridge for nothing. So it calls them only in rounds,
// each of which follows a fresh direct call that has stayed silent.
type rounds struct {
	round      round
	roundsMade int
	nextRound  host.Alarm
}

// A round is how far the present one has come.
type round uint8

const (
	noRounds round = iota
	resting
	callingBridges
)

var errSilent = errors.New("it does not answer")

// beginRounds follows a search that has had its time.
func (s *Set) beginRounds(searchedFrom time.Duration) {
	answered := slices.ContainsFunc(s.usual, func(w *way) bool { return w.reachedAt >= searchedFrom })
	if s.last == s.direct && len(s.stored.Bridges) > 0 && !answered && !s.linked {
		s.rest()
	}
}

func (s *Set) rest() {
	s.round = resting
	s.hangUpOnBridges()
	s.nextRound.Set(s.Host, s.Now()+timers.BridgeRest, func() {
		if dials := s.openDials(); len(dials) > 0 {
			dials[0].callDirectAfresh()
		}
		s.nextRound.Set(s.Host, s.Now()+max(time.Second, s.roundTrip()*3/2), func() {
			s.round = callingBridges
			s.tryAgain()
			s.nextRound.Set(s.Host, s.Now()+s.roundLength(), s.rest)
		})
	})
}

// roundLength allows for a look-up of the last bridge's name. Some rounds are long, since the link may be slower than when it was timed.
func (s *Set) roundLength() time.Duration {
	const longEvery = 10
	if s.roundsMade++; s.roundsMade%longEvery == 0 || s.roundTrip() == 0 {
		return timers.LaterWayTrial + s.gap(linkTrips)
	}
	return timers.SlowLookUp + s.gap(linkTrips) + time.Duration(len(s.stored.Bridges)-1)*s.patience(calling)
}

// rests reports whether a way waits for the next round.
func (s *Set) rests(w *way) bool { return s.round == resting && w.kind == report.Bridge }

// noteAnswer follows a connection that a way has accepted. If that is the direct one, the network is back, and gets its grace.
func (s *Set) noteAnswer(w *way) {
	if s.round == noRounds {
		return
	}
	s.endRounds()
	if w == s.direct {
		s.state = settled
		s.After(0, func() {
			s.hangUpOnBridges()
			s.NetworkChanged()
		})
	}
}

func (s *Set) endRounds() {
	s.round = noRounds
	s.nextRound.Stop()
}

// openDials lists those that are still racing, the oldest first.
func (s *Set) openDials() []*dial {
	dials := slices.SortedFunc(maps.Values(s.dials), func(a, b *dial) int { return a.number - b.number })
	return slices.DeleteFunc(slices.Compact(dials), func(d *dial) bool { return d.over })
}

// hangUpOnBridges ends the calls that none has answered, which the system would go on repeating.
func (s *Set) hangUpOnBridges() {
	for _, url := range s.stored.Bridges {
		s.EndFetches(url)
	}
	for _, d := range s.openDials() {
		for _, t := range slices.Clone(d.tries) {
			if t.way.kind == report.Bridge && t.stage == calling && !d.over {
				t.link.Close()
				s.Closed(t.link, errSilent)
			}
		}
	}
}

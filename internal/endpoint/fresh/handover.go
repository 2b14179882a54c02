package fresh

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/probe"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// On a slow link a run can end before its handshake, its roll and its first datagram do, and so can every later one.
// So each run stores what its first search still lacks. The next asks for that at once, by datagram, beside its handshake.
type handover struct {
	rank      uint64 // of the roster whose places these are
	unheard   []byte // a bit for each relay that has neither answered nor been tried in full
	claimant  int    // the place of one that has a newer roster, by its own word
	claimSize int    // or zero
	thinFor   int    // so many more runs take the link for a thin one, until they have measured it
}

const thinRuns = 3

var handoverKey = []byte{rows.SearchTable, 1}

func (h *handover) Code(c *wire.Coder) {
	c.Uint(&h.rank)
	c.Bytes(&h.unheard)
	wire.Int(c, &h.claimant, math.MaxInt32)
	wire.Int(c, &h.claimSize, probe.LargestUpdate)
	wire.Int(c, &h.thinFor, thinRuns)
}

func (h *handover) lacks(place int) bool {
	return place/8 < len(h.unheard) && h.unheard[place/8]&(1<<(place%8)) != 0
}

// takeOver goes on with the last run's search. With none to go on with, every relay is owed a visit.
func (s *search) takeOver() {
	var left handover
	if s.handedOver = s.env.Store.Get(handoverKey); s.handedOver != nil {
		record.Read(s.handedOver, &left)
	}
	inherits := left.rank == s.env.Keeper.NewestRank()
	var owed []*target
	for place, t := range s.sweep.targets {
		t.owed = !inherits || left.lacks(place)
		switch {
		case !inherits:
		case left.claimSize > 0 && left.claimant == place:
			s.sweep.probes.Resume(*t.relay, left.claimSize)
		case t.owed:
			owed = append(owed, t)
		}
	}
	slices.SortFunc(owed, func(a, b *target) int { return cmp.Compare(a.lot, b.lot) })
	s.askInTurn(owed)
	if inherits && left.thinFor > 0 && !s.brief { // a rush or a handshake would bury the answers
		s.thinFor = left.thinFor - 1
		s.sweep.pause()
		s.links.HoldHandshakes(s.env.Now() + timers.SweepPause)
	}
}

// askInTurn goes at the thinnest link's pace, since nothing has measured this one. On a quick one the roll soon ends it.
func (s *search) askInTurn(owed []*target) {
	owed = slices.DeleteFunc(owed, func(t *target) bool { return t.heardAt != 0 || t.state != unvisited })
	if len(owed) == 0 {
		return
	}
	if !s.sweep.probes.Fetching() {
		s.sweep.probes.Ask(*owed[0].relay, 0)
		owed = owed[1:]
	}
	s.env.Host.After(pace.Transfer(probeBytes, pace.LeastRate), func() { s.askInTurn(owed) })
}

// handOver keeps the row up to date. A quick link has heard its roll before there is any.
func (s *search) handOver() {
	if due := s.startedAt + timers.HomeFirst; s.env.Now() < due && s.handedOver == nil {
		s.stepBy(due)
		return
	}
	left := handover{rank: s.env.Keeper.Bundle().Rank()}
	// A run that has come as far as a proof needs no head start.
	if budget := s.links.Budget(); budget.Thin() && s.monitor.vouched == 0 {
		left.thinFor = thinRuns
	} else if !budget.Measured() {
		left.thinFor = s.thinFor
	}
	claimant, size := s.sweep.probes.SmallestClaim()
	for place, t := range s.sweep.targets {
		if t.owed = t.owed && t.heardAt == 0 && t.state != silent; t.owed {
			left.unheard = append(left.unheard, make([]byte, place/8+1-len(left.unheard))...)
			left.unheard[place/8] |= 1 << (place % 8)
		}
		if size > 0 && t.relay.Key == claimant {
			left.claimant, left.claimSize = place, size
		}
	}
	var row []byte
	if left.unheard != nil || left.claimSize > 0 {
		row = wire.Marshal(nil, &left)
	}
	if row != nil && s.env.Now() < s.startedAt+timers.SweepPause {
		s.stepBy(s.env.Now() + timers.QuietLink)
	}
	if bytes.Equal(row, s.handedOver) || !s.env.Store.Take(rowBytes) {
		return
	}
	if s.handedOver = row; row == nil {
		s.env.Store.Delete(handoverKey)
	} else {
		s.env.Store.Put(handoverKey, row)
	}
	if left.claimSize > 0 || left.thinFor > 0 {
		s.env.Store.Sync(func() {})
	}
}

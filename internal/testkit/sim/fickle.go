package sim

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/relay"
)

// Fickle is [Random] with senders that cancel or garble mail, and whose disks lose or damage letters, so that much is sealed
// again. No store goes back, since that could bring back a cancelled message.
func Fickle(t *testing.T, config Config) *Network {
	s := newStorm(t, config)
	s.sly, s.bulk = s.OneIn(3), s.IntN(2)*s.IntN(5)
	if s.Config.Limits != (relay.Limits{}) {
		s.bulk = 0
	}
	chosen := s.some([]func(*storm){
		(*storm).crashRelay, (*storm).pause, (*storm).partition, (*storm).thinLink, (*storm).badDisk, (*storm).crashDevice,
		(*storm).goOffline, (*storm).confine, (*storm).skewClock, (*storm).loseDevice, (*storm).turnOne, (*storm).loseDisk,
		(*storm).burn, (*storm).replaceCell, (*storm).addCell, (*storm).retireCell, (*storm).hold, (*storm).destroySender,
	})
	s.rage(append(chosen, slices.Repeat([]func(*storm){(*storm).cancelOften, (*storm).loseLetters, (*storm).garble}, 1+len(chosen)/3)...))
	s.calm()
	s.AwaitRest()
	return s.Network
}

// cancelOften tries to take back recent messages, whether or not they have left.
func (s *storm) cancelOften() {
	from, to := s.anyDevice(), s.anyDevice()
	if s.OneIn(2) {
		s.later(s.Confine(from).Heal)
	}
	s.often(func() {
		s.burst(from, to)
		s.after(s.Between(0, 100*time.Millisecond), func() {
			if from.Up() && len(from.outbox) > 0 {
				pos := uint64(len(from.outbox) - s.IntN(min(len(from.outbox), 4)))
				from.Do(func() { from.Endpoint.Cancel(pos, func(report.Outgoing, error) {}) })
			}
		})
	})
}

// loseLetters removes or damages some letters on a sender's disk.
func (s *storm) loseLetters() {
	from, to := s.anyDevice(), s.anyDevice()
	s.later(s.Confine(to).Heal)
	s.burst(from, to)
	s.later(s.Confine(from).Heal)
	s.burst(from, to)
	s.after(s.Between(0, time.Second), func() {
		if from.Destroyed {
			return
		}
		from.CutPower()
		for i, m := range from.outbox {
			table, key := from.Disk.Table(), string(rows.PositionKey(rows.SealedTable, uint64(i+1)))
			switch row := slices.Clone(table[key]); {
			case row == nil || !s.OneIn(3):
			case m.damaged || s.OneIn(2): // a second damage would have it abandoned
				delete(table, key)
			default:
				row[len(row)-1]++
				table[key], m.damaged = row, true
			}
		}
		from.Start()
	})
}

package endpoint_test

import (
	"fmt"
	"testing"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

// publishLongRoster gives the relays one that takes about 13 kB, even as a difference.
func (s *stage) publishLongRoster() {
	s.Sign(func(r *roster.Roster) {
		for i := range 300 {
			gone, _ := rostertest.NewRelay(s.Network, fmt.Sprint("gone-", i))
			r.Removed = append(r.Removed, roster.Removed{Relay: gone, Cell: "gone", Version: r.Version, At: s.Time().Truncate(second)})
		}
	})
	s.Publish(s.Seated()...)
}

// P3: the roster takes these links longer than a relay may otherwise be silent.
func TestALongRosterIsNotCutOffOnItsWay(t *testing.T) {
	for _, kbit := range []int{5, 10, 16} {
		t.Run(fmt.Sprint(kbit, " kbit"), func(t *testing.T) {
			play(t, sim.Config{Cells: 3}, func(s *stage) {
				s.from.Kill()
				s.publishLongRoster()
				s.Run(10 * second)
				s.Confine(s.from, sim.Parties(s.Seated())...)
				sent := sim.Tally(s.Network, func(_, to *world.Node, f wire.Frame) int {
					if _, ok := f.(*wire.Roster); ok && to == s.from.Node {
						return 1
					}
					return 0
				})
				s.start(link{700 * milli, kbit}, s.from)
				s.Await("the roster", minute, s.from.Current)
				if *sent > 2 {
					t.Errorf("it was sent %d times", *sent)
				}
			})
		})
	}
}

// Two relays that shook hands side by side would each send it, and it would take twice as long.
func TestAPhoneThatHasSleptPastItsRosterIsSentTheNextOnce(t *testing.T) {
	play(t, sim.Config{Cells: 9}, func(s *stage) {
		s.from.Kill()
		for range 2 {
			s.Skip(4 * day)
			s.Renew()
			s.Publish()
			s.Run(minute)
		}
		s.publishLongRoster()
		s.Run(10 * second)
		s.Confine(s.from, sim.Parties(s.Seated())...)
		sent := count[*wire.Roster](s, s.from, nil)
		s.start(link{700 * milli, 10}, s.from)
		s.Await("the roster", minute, s.from.Current)
		if *sent != 1 {
			t.Errorf("it was sent %d times", *sent)
		}
	})
}

// P3: the dials of a long block must not count on the link that the device last measured.
func TestALinkThatSlowsDuringABlockStillBringsTheRoster(t *testing.T) {
	play(t, sim.Config{Cells: 3}, func(s *stage) {
		s.from.NoDatagrams = true
		s.put(lte, s.from)
		block := s.Confine(s.from)
		s.Run(130 * second)
		s.from.Delay = 800 * milli
		s.Renew()
		s.Publish()
		s.Confine(s.from, s.foreign(s.from)[4])
		block.Heal()
		s.Await("the roster", minute, s.from.Current)
	})
}

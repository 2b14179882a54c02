package endpoint_test

import (
	"fmt"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// A whole fleet may return in one moment. Its mail waits for a search, and the roll is all that this needs.
func TestAReturnCallsTheRollOnceAndSweepsNothing(t *testing.T) {
	const returns = 8
	for _, late := range []time.Duration{0, 2500 * milli} {
		play(t, sim.Config{Cells: 12}, func(s *stage) {
			d, handshakes, datagrams := s.from, 0, 0
			s.put(lte, d)
			s.Handshake = func(from *world.Node) time.Duration {
				if from == d.Node {
					handshakes++
				}
				return 0
			}
			s.WatchDatagram = func(from, _ *world.Node, _ []byte) {
				if from == d.Node {
					datagrams++
				}
			}
			for _, r := range d.Home() {
				s.taps[r].Speak = func(l host.Link, f wire.Frame) {
					if _, isRoll := f.(*wire.Roll); isRoll {
						s.After(late, func() { l.Send(f) })
					} else {
						l.Send(f)
					}
				}
			}
			rolls, proofs := count[*wire.RollRequest](s, d, nil), count[*wire.FreshnessRequest](s, d, nil)
			var spent [4]int
			for range returns {
				s.Run(minute)
				cut := s.Confine(d)
				s.Run(s.Between(minute, 2*minute))
				m := d.Send(s.to, 100)
				cut.Heal()
				handshakes, datagrams, *rolls, *proofs = 0, 0, 0, 0
				s.AwaitSaved(10*second, m)
				s.Run(10 * second)
				for i, n := range []int{handshakes, datagrams, *rolls, *proofs} {
					spent[i] += n
				}
			}
			t.Logf("with the roll %v late: %v", late, spent)
			if spent[0] > returns*7/2 || spent[1] > returns*int(2+2*late/second) || spent[2] > returns*5/4 || spent[3] > returns/4 {
				t.Errorf("with the roll %v late, %d returns took these handshakes, datagrams, rolls and proofs: %v", late, returns, spent)
			}
		})
	}
}

// P3. The home relays fall silent after a roll, and speak again at the worst moment, as if a blackout had ended.
func TestHomeRelaysThatFeignAReturnHideNoBurn(t *testing.T) {
	for _, c := range []struct {
		plight
		on link
	}{
		{plight{name: "only dials pass", blocked: true, censored: true}, lte},
		{plight{name: "only dials pass", blocked: true, censored: true}, satellite},
		{plight{name: "no datagrams ever passed", noDatagrams: true}, link{2 * second, 30}},
		{plight{name: "three datagrams are lost", blocked: true, lost: 3}, lte},
		{plight{name: "three datagrams are lost", blocked: true, lost: 3}, link{700 * milli, 30}},
		{plight{name: "one datagram is lost", blocked: true, lost: 1}, thinnest},
	} {
		t.Run(fmt.Sprint(c.name, c.on), func(t *testing.T) {
			t.Parallel()
			for speaks := 29 * second; speaks < minute; speaks += 7 * second {
				play(t, sim.Config{Cells: 1, Seed: uint64(speaks / second)}, func(s *stage) {
					d, p := s.from, c.plight
					p.blocked = false
					honest := p.begin(s, 20, c.on)
					silent := false
					s.Block(func(from, to *world.Node) bool {
						other := peerOf(d, from, to)
						return other != nil && other != honest.Node && (isHome(d, other) && silent || !isHome(d, other) && c.blocked)
					})
					s.After(2*c.on.trip, func() { silent, d.NoDatagrams = true, d.NoDatagrams || c.censored })
					s.After(speaks, func() { silent = false })
					s.Await(fmt.Sprint("the burn, when they spoke after ", speaks), minute, d.Current)
				})
			}
		})
	}
}

// P3. The same later in a block, in which the honest relay comes into reach just as a dial to it has ended.
func TestAFeignedReturnDoesNotPutOffALaterDialForTooLong(t *testing.T) {
	for _, l := range []link{lte, satellite} {
		for _, speaks := range []time.Duration{43 * second, 45 * second, 47 * second, 48 * second, 49 * second, 51 * second, 53 * second} {
			play(t, sim.Config{Cells: 1, Seed: uint64(speaks / second)}, func(s *stage) {
				d := s.from
				honest := s.growAround(d, 20, 0, nil)
				s.put(l, d)
				change(s, d.Home(), func(*wire.Roll) bool { return false })
				silent, inReach, triedAt := true, false, time.Duration(0)
				s.Block(func(from, to *world.Node) bool {
					other := peerOf(d, from, to)
					if other == honest.Node {
						triedAt = s.Elapsed()
						return !inReach
					}
					return other != nil && (silent || !isHome(d, other))
				})
				d.NoDatagrams = true
				s.Run(2 * minute)
				before := triedAt
				s.Await("a dial to end", 2*minute, func() bool { return triedAt > before && s.Elapsed() > triedAt+1100*milli })
				s.hideAtOneRelay(d, honest)
				inReach = true
				s.After(speaks, func() { silent = false })
				s.Await(fmt.Sprint("the roster, when they spoke after ", speaks), minute, d.Current)
			})
		}
	}
}

// peerOf returns the other end of a route, or nil if the device is at neither.
func peerOf(d *sim.Device, from, to *world.Node) *world.Node {
	switch d.Node {
	case from:
		return to
	case to:
		return from
	}
	return nil
}

func isHome(d *sim.Device, node *world.Node) bool {
	r, isRelay := node.Role.(*sim.Relay)
	return isRelay && r.Cell == d.Home()[0].Cell
}

package endpoint_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

// A filteredHost lets a test lose or delay what goes to each relay.
type filteredHost struct {
	host.Host
	blocksDial func(relay string) bool
	answer     func(relay string) (delay time.Duration, lost bool)
}

func (h filteredHost) Dial(route host.Route) host.Link {
	if relay, _, _ := strings.Cut(route.Addresses[0], "."); h.blocksDial(relay) {
		route.Addresses, route.Via = []string{"nowhere.test:7443"}, nil
	}
	return h.Host.Dial(route)
}

func (h filteredHost) Probe(address string, datagram []byte, answered func([]byte)) host.Timer {
	relay, _, _ := strings.Cut(address, ".")
	return h.Host.Probe(address, datagram, func(data []byte) {
		if delay, lost := h.answer(relay); !lost {
			h.After(delay, func() { answered(data) })
		}
	})
}

func (f filteredHost) layer(h host.Host, start func(host.Host) host.Machine) host.Machine {
	f.Host = h
	return start(f)
}

// A device with no path can time its link by nothing else.
func TestOneRelaysLateDatagramsDoNotSlowAQuickLinksSearch(t *testing.T) {
	for _, place := range []int{4, 24, 44} {
		play(t, sim.Config{Cells: 20}, func(s *stage) {
			d, liar, honest := s.from, s.foreign(s.from)[0], s.foreign(s.from)[place]
			d.Layer = filteredHost{
				blocksDial: func(relay string) bool { return relay == liar.Name },
				answer:     func(relay string) (time.Duration, bool) { return 4 * second, relay != liar.Name },
			}.layer
			s.put(lte, d)
			cut := s.Confine(d, liar)
			s.Run(2 * minute)
			s.hideAtOneRelay(d, honest)
			cut.Heal()
			s.Confine(d, liar, honest)
			s.Await("the roster", minute, d.Current)
		})
	}
}

// The link passes a first burst at full speed. The kernel has then timed it as quick, fills its buffer with repeats, and
// repeats each dial's packets until they come to 600 bytes. The simulation does neither, so the queue is given as a delay.
func TestADeviceDialsNoMoreThanAThrottledLinkCarries(t *testing.T) {
	play(t, sim.Config{Cells: 5}, func(s *stage) {
		const rate, dialBytes, span = 250, 600, 45
		visits := s.watch(lte, s.from)
		hellos := count[*wire.Hello](s, s.from, nil)
		s.start(lte, s.from)
		for *hellos == 0 {
			s.Run(milli)
		}
		s.from.Radio.Rate, s.from.Delay = rate, 6*second
		*visits = nil
		s.Run(span * second)
		if dials := dials(*visits); dials*dialBytes > rate*span/2 {
			t.Errorf("%d dials are more than the link carries beside its handshakes", dials)
		}
	})
}

func TestLateDatagramsFromOneRelayInEveryCellDoNotSlowAQuickLinksSearch(t *testing.T) {
	for _, delay := range []time.Duration{second, 8 * second} {
		play(t, sim.Config{Cells: 20}, func(s *stage) {
			d, honest := s.from, s.foreign(s.from)[4]
			var liars []*sim.Relay
			for cell := range slices.Chunk(s.foreign(d), 3) {
				liars = append(liars, cell[0])
			}
			d.Layer = filteredHost{
				blocksDial: func(relay string) bool {
					return slices.ContainsFunc(liars, func(r *sim.Relay) bool { return r.Name == relay })
				},
				answer: func(relay string) (time.Duration, bool) { return delay, relay == honest.Name },
			}.layer
			s.put(lte, d)
			cut := s.Confine(d, sim.Parties(liars)...)
			s.Run(2 * minute)
			s.hideAtOneRelay(d, honest)
			cut.Heal()
			s.Confine(d, sim.Parties(append(liars, honest))...)
			s.Await("the roster", minute, d.Current)
		})
	}
}

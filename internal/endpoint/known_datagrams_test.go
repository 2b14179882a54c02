package endpoint_test

import (
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/testkit/known"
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
func TestKnownOneRelaysLateDatagramsDoNotSlowAQuickLinksSearch(t *testing.T) {
	known.Bug(t, "Late or lost datagrams can cost the minute", "in vain for the roster")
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

// A pass over 60 relays takes 12 s at 2 kbit/s.
func TestKnownAThinLinkThatLosesThreeDatagramsGetsTheRosterInAMinute(t *testing.T) {
	known.Bug(t, "Late or lost datagrams can cost the minute", "in vain for the roster")
	for _, place := range []int{4, 24, 44} {
		play(t, sim.Config{Cells: 20}, func(s *stage) {
			d, honest, toLose := s.from, s.foreign(s.from)[place], 0
			d.Layer = filteredHost{
				blocksDial: func(string) bool { return false },
				answer:     func(string) (time.Duration, bool) { toLose--; return 0, toLose >= 0 },
			}.layer
			s.put(thinnest, d)
			s.publishToOne(d, honest)
			s.Confine(d, honest)
			toLose = 3
			s.Await("the roster", minute, d.Current)
		})
	}
}

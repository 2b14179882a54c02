package endpoint_test

import (
	"fmt"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/probe"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

// These tests hold the table in docs/threat-model.md: which link promise 3 needs when one relay is the only honest path.

// A plight is a row of that table. In each, the device's home relays keep the roll from it.
type plight struct {
	name        string
	at60, at300 link
	liarsInCell int  // that claim an update a little smaller than the true one, so that theirs are fetched first
	lost        int  // datagrams to the honest relay
	blocked     bool // from all other relays
	noDatagrams bool
	censored    bool          // the block ends all datagrams too
	siege       time.Duration // for so long before the burn the roll has been withheld, and every other datagram to the honest relay lost
	fallsTo     link          // just after the last roll
}

var plights = []plight{
	{name: "nobody lies", at60: thinnest, at300: link{2 * second, 30}},
	{name: "one datagram is lost", lost: 1, blocked: true, at60: thinnest, at300: link{2 * second, 30}},
	{name: "three datagrams are lost", lost: 3, blocked: true, at60: link{700 * milli, 30}, at300: satellite},
	{name: "one in each cell lies", liarsInCell: 1, at60: link{2 * second, 4}, at300: satellite},
	{name: "all others lie", liarsInCell: 3, at60: link{2 * second, 16}, at300: satellite},
	{name: "no datagrams pass", noDatagrams: true, at60: link{2 * second, 30}, at300: link{100 * milli, 1000}},
}

func TestTheOneHonestRelayOf60IsFoundOnTheLinkThatIsPromised(t *testing.T) {
	for _, p := range plights {
		t.Run(p.name, func(t *testing.T) { p.play(t, 20, p.at60) })
	}
}

func TestTheOneHonestRelayIsFoundOnAQuickLinkToo(t *testing.T) {
	for _, p := range plights {
		t.Run(p.name, func(t *testing.T) { p.play(t, 20, lte) })
	}
}

// Datagrams have passed until then, so the dials are left to the last moment.
func TestTheOneHonestRelayIsFoundByDialIfABlockEndsDatagramsToo(t *testing.T) {
	for _, l := range []link{lte, throttled, satellite, {2 * second, 30}} {
		t.Run(fmt.Sprint(l), func(t *testing.T) { plight{blocked: true, censored: true}.play(t, 20, l) })
	}
}

func TestTheOneHonestRelayOf300IsFoundOnTheLinkThatIsPromised(t *testing.T) {
	for _, p := range plights {
		t.Run(p.name, func(t *testing.T) { p.play(t, 100, p.at300) })
	}
}

// Its visits have then been left to the tide.
func TestTheOneHonestRelayOf300IsFoundAfterASiege(t *testing.T) {
	for i, p := range plights {
		p.siege = 2*minute + time.Duration(i)*8*second
		t.Run(p.name, func(t *testing.T) { p.play(t, 100, p.at300) })
	}
}

func TestTheOneHonestRelayOf300IsFoundOnASlowLink(t *testing.T) {
	t.Run("by datagram", func(t *testing.T) { plight{}.play(t, 100, link{2 * second, 16}) })
	t.Run("by dial", func(t *testing.T) { plight{noDatagrams: true}.play(t, 100, link{100 * milli, 256}) })
}

func (p plight) play(t *testing.T, cells int, l link) {
	t.Parallel()
	play(t, sim.Config{Cells: 1}, func(s *stage) { p.playOn(s, cells, l) })
}

func (p plight) playOn(s *stage, cells int, l link) {
	p.begin(s, cells, l)
	published := s.Elapsed()
	s.Await("the burn", minute, s.from.Current)
	s.t.Log("it took", (s.Elapsed() - published).Round(second))
}

// begin ends as the burn is published, and returns the one relay that has it.
func (p plight) begin(s *stage, cells int, l link) *sim.Relay {
	var falseUpdate []byte
	d, toLose, besieged := s.from, 0, p.siege > 0
	honest := s.growAround(d, cells, p.liarsInCell, &falseUpdate)
	d.NoDatagrams = p.noDatagrams
	d.Layer = filteredHost{
		blocksDial: func(relay string) bool { return relay == honest.Name && !p.noDatagrams && !p.censored },
		answer: func(relay string) (delay time.Duration, lost bool) {
			if relay != honest.Name {
				return 0, false
			}
			if toLose--; besieged {
				return 0, toLose%2 != 0
			}
			return 0, toLose >= 0
		},
	}.layer
	s.put(l, d)
	rolls := count[*wire.Roll](s, d, nil)
	s.Await("a roll", minute, func() bool { return *rolls > 0 })
	change(s, d.Home(), func(*wire.Roll) bool { return false })
	if p.fallsTo != (link{}) {
		s.After(2*l.trip, func() { d.Delay, d.Radio.Rate = p.fallsTo.trip/2*4/5, p.fallsTo.kbit*125 })
	}
	if p.blocked {
		s.After(2*l.trip, func() { s.Confine(d, honest); d.NoDatagrams = d.NoDatagrams || p.censored }) // once that roll has arrived
	}

	s.Run(p.siege)
	besieged = false

	old := s.Bundle.Base()
	s.Burn(d.Home()[0])
	for _, r := range s.Relays {
		r.Hold.Set(r != honest)
	}
	s.Publish(honest)
	falseUpdate, toLose = make([]byte, len(s.Bundle.Difference(old))-1), p.lost
	return honest
}

// growAround leaves a device alone in a network of so many cells, and returns a relay of another cell that does not lie.
// Other cells have links only to its home, since a full mesh of 300 relays takes minutes to simulate.
func (s *stage) growAround(d *sim.Device, cells, liarsInCell int, falseUpdate *[]byte) (honest *sim.Relay) {
	for len(s.Bundle.Roster.Cells) < cells {
		s.AddCell("")
	}
	home, foreign := d.Home(), s.foreign(d)
	honest = foreign[4]
	for i, r := range foreign {
		r.Kill()
		r.Layer = func(h host.Host, start func(host.Host) host.Machine) host.Machine {
			spoke := spokeHost{Host: h, relay: r, hub: home[0].Cell}
			if i%3 < liarsInCell && r != honest {
				spoke.falseUpdate = falseUpdate
			}
			return start(spoke)
		}
		r.Start()
	}
	for _, r := range home {
		s.taps[r] = r.Tap()
	}
	s.Publish()
	s.Await("the roster", minute, d.Current)
	for _, each := range s.Devices {
		each.Kill()
	}
	return honest
}

// A spokeHost is that of a relay which dials only its own cell and the hub.
type spokeHost struct {
	host.Host
	relay       *sim.Relay
	hub         string
	falseUpdate *[]byte // what it serves by datagram, if it lies
}

// Dial closes any other link at once, of which the relay is not told, so it does not try again.
func (h spokeHost) Dial(route host.Route) host.Link {
	l := h.Host.Dial(route)
	if cell := h.relay.Net.ByKey[route.Key].Cell; cell != h.hub && cell != h.relay.Cell {
		l.Close()
	}
	return l
}

// After puts off the relay's housekeeping, which would seek a detour to each of the others.
func (h spokeHost) After(wait time.Duration, f func()) host.Timer {
	if wait >= 5*second {
		wait = day
	}
	return h.Host.After(wait, f)
}

func (h spokeHost) AnswerProbes(answer func([]byte) []byte) {
	if h.falseUpdate != nil {
		answer = probe.Answerer(h.relay.Key, func(uint64) []byte { return *h.falseUpdate }, h.Random)
	}
	h.Host.AnswerProbes(answer)
}

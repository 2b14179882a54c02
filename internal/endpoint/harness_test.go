package endpoint_test

import (
	"flag"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// These tests run a whole endpoint in the simulation, in virtual time.

const (
	second = time.Second
	minute = time.Minute
	day    = 24 * time.Hour
	milli  = time.Millisecond
)

// A link is a round trip, and a rate in kbit/s each way.
type link struct {
	trip time.Duration
	kbit int
}

var (
	lte       = link{60 * milli, 8000}
	throttled = link{50 * milli, 64}
	satellite = link{700 * milli, 100}
	thinnest  = link{2 * second, 2}
)

type stage struct {
	*sim.Network
	t        *testing.T
	from, to *sim.Device // in different cells, if there are several
	taps     map[*sim.Relay]*sim.Tap
}

var seeds = flag.Uint64("seeds", 1, "how many seeds to run each test with")

func TestMain(m *testing.M) { sim.Main(m) }

// play runs a scenario under each seed.
func play(t *testing.T, config sim.Config, scenario func(*stage)) {
	t.Helper()
	config = sim.Traced(config)
	first := config.Seed + *sim.FirstSeed
	for seed := range *seeds {
		config.Seed, config.Devices = first+seed, max(config.Devices, 6)
		s := &stage{Network: sim.New(t, config), t: t, taps: make(map[*sim.Relay]*sim.Tap)}
		for _, r := range s.Relays {
			r.Delay = milli
			s.taps[r] = r.Tap()
		}
		s.from = s.Devices[0]
		s.to = s.Devices[1+max(slices.IndexFunc(s.Devices[1:], func(d *sim.Device) bool { return d.Home()[0] != s.from.Home()[0] }), 0)]
		s.Await("the relays to settle again", minute, s.Settled)
		s.awaitHome(s.Devices...)
		failed := t.Failed()
		scenario(s)
		if t.Failed() && !failed {
			t.Logf("replay with -seed %d", *sim.FirstSeed+seed)
		}
	}
}

func (s *stage) awaitHome(devices ...*sim.Device) {
	s.Await("three links each", 3*minute, func() bool {
		return !slices.ContainsFunc(devices, func(d *sim.Device) bool { return len(d.Status().Connected) < 3 })
	})
}

// start restarts devices behind a link of their own each.
func (s *stage) start(l link, devices ...*sim.Device) {
	for _, d := range devices {
		d.Kill()
		d.Delay, d.Radio = l.trip/2*4/5, &world.Radio{Rate: l.kbit * 125} // the simulation adds a quarter, on average
		d.Start()
	}
}

// put is start, and waits until the devices know their links.
func (s *stage) put(l link, devices ...*sim.Device) {
	s.start(l, devices...)
	s.awaitHome(devices...)
	s.Run(minute)
}

func (s *stage) lead(d *sim.Device) *sim.Relay { return s.ranked(d, 0) }

func (s *stage) ranked(d *sim.Device, rank int) *sim.Relay {
	return s.Relays[slices.IndexFunc(s.Relays, func(r *sim.Relay) bool { return r.Name == d.Status().Connected[rank] })]
}

// wait is how long it takes from now until the message is received.
func (s *stage) wait(m *sim.Message) time.Duration {
	began := s.Elapsed()
	for !m.Received {
		if s.Elapsed() > began+5*minute {
			s.Failf("%v is not received", m)
		}
		s.Run(5 * milli)
	}
	return s.Elapsed() - began
}

// count counts the frames of one type that a device sends or is sent, and that match. It leaves out asks and grants.
func count[F wire.Frame](s *stage, d *sim.Device, match func(F) bool) *int {
	return sim.Tally(s.Network, func(from, to *world.Node, f wire.Frame) int {
		if f, ok := f.(F); ok && !sim.OfKeyLetter(f) && (from == d.Node || to == d.Node) && (match == nil || match(f)) {
			return 1
		}
		return 0
	})
}

// cost is what a frame takes on a link, in a packet of its own.
func cost(f wire.Frame) int { return len(wire.Append(nil, f)) + 74 }

// isMail is false for the frames by which a relay seems alive.
func isMail(f wire.Frame) bool {
	switch f := f.(type) {
	case *wire.Forward:
		return isMail(f.Frame)
	case *wire.Return:
		return isMail(f.Frame)
	case *wire.Upload, *wire.Offer, *wire.Receipts, *wire.Deliver, *wire.Delivered, *wire.Cards:
		return true
	}
	return false
}

// isProof is true for both frames that can be a freshness proof.
func isProof(f wire.Frame) bool {
	switch f.(type) {
	case *wire.FreshnessProofs, *wire.Roll:
		return true
	}
	return false
}

// faults are the ways in which a relay can fail without closing its links.
var faults = map[string]func(*stage, *sim.Relay){
	"paused": func(_ *stage, r *sim.Relay) { r.Pause() },
	"cut":    func(s *stage, r *sim.Relay) { s.Confine(r) },
	"slow": func(s *stage, r *sim.Relay) {
		s.taps[r].Speak = func(l host.Link, f wire.Frame) {
			if isMail(f) {
				s.After(5*second, func() { l.Send(f) })
			} else {
				l.Send(f)
			}
		}
	},
	"withholding": func(s *stage, r *sim.Relay) {
		s.taps[r].Speak = func(l host.Link, f wire.Frame) {
			if !isMail(f) {
				l.Send(f)
			}
		}
	},
}

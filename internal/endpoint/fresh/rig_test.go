package fresh

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/probe"
	"tideline.example/driftwood/internal/protocol/trust"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/envtest"
	"tideline.example/driftwood/roster"
)

const (
	second = time.Second
	minute = time.Minute
	milli  = time.Millisecond
)

// A rig is a Monitor whose relays follow a few switches. Each answers after one trip.
type rig struct {
	*envtest.Rig
	*Monitor
	sweep *sweep
	roll  *roll
	set   *links.Set
	trip  time.Duration

	accepts, answers func(roster.Key) bool // dials, and datagrams
	proves, rolls    func(through roster.Key) bool
	absent           func(roster.Key) bool // from the roll
	gathering        time.Duration         // by which a roll is slower than a proof
	claims           []byte                // what datagrams are told that the device lacks
	ahead            uint64                // of the device's roster, the proofs' version
	old              bool                  // the relays run 4.0.0
	revoked          bool
	proxied          bool // so no dial has a limit

	dials, datagrams int // that have been taken up
	read             map[*envtest.Link]int
	kept             int // keep-alives
}

func all(roster.Key) bool  { return true }
func none(roster.Key) bool { return false }

func only(relays ...roster.Relay) func(roster.Key) bool {
	return func(key roster.Key) bool {
		return slices.ContainsFunc(relays, func(r roster.Relay) bool { return r.Key == key })
	}
}

// A creepingHost never gives the same time twice, as a real one does not.
type creepingHost struct {
	host.Host
	crept time.Duration
}

func (h *creepingHost) Now() time.Duration {
	h.crept++
	return h.Host.Now() + h.crept
}

// start returns a device whose relays all work, before it has heard from any.
func start(t *testing.T, cells int, trip time.Duration) *rig {
	r := &rig{Rig: envtest.New(t, cells), trip: trip, accepts: all, answers: all, proves: all, rolls: all, absent: none, read: make(map[*envtest.Link]int)}
	r.Host = &creepingHost{Host: r.Host}
	nothing := func() {}
	r.set = links.New(r.Env, links.Hooks{
		Card: func() *card.Card { return r.Card }, Revoked: func() bool { return r.revoked }, Greeting: func(roster.Key) *wire.Greeting { return nil },
		Opened: func(p *links.Path, _ bool) { r.AskThrough(p) }, Ready: func(*links.Path) {}, Lost: func([]*links.Path) {},
		Demoted: func(*links.Path) {}, Detoured: func(string) {}, Tended: func() { r.ConsiderSweep() }, Changed: nothing,
	})
	r.Monitor = New(r.Env, r.set, Hooks{KeepingAlive: func(*links.Path) { r.kept++ }, Regained: nothing, MayResume: nothing, Changed: nothing})
	r.sweep, r.roll = r.search.sweep, r.search.roll
	r.Changed = func(*roster.Bundle) {
		r.HoldRosterBack()
		r.set.FollowRoster()
		r.set.Tend()
		r.FollowRoster()
	}
	r.Start(false)
	r.set.Start()
	return r
}

// settled returns one that has been at home for a while, and has just had its keep-alive answered.
func settled(t *testing.T, cells int, trip time.Duration) *rig {
	r := start(t, cells, trip)
	r.run(3 * minute)
	for before := r.kept; r.kept == before; {
		r.run(10 * milli)
	}
	r.run(trip + 20*milli)
	return r
}

const (
	quick = 50 * milli
	thin  = 2 * second // and its handshakes take as long as at 2 kbit/s
)

func (r *rig) run(d time.Duration) {
	for end := r.Now() + d; r.Now() < end; r.Run(10 * milli) {
		for ; r.dials < len(r.Dials); r.dials++ {
			r.takeDial(r.Dials[r.dials])
		}
		for ; r.datagrams < len(r.Datagrams); r.datagrams++ {
			r.takeDatagram(r.Datagrams[r.datagrams])
		}
		for _, p := range r.set.Ranked() {
			l := r.linkOf(p)
			for ; r.read[l] < len(l.Sent); r.read[l]++ {
				r.takeFrame(l, l.Sent[r.read[l]])
			}
		}
	}
}

func (r *rig) linkOf(p *links.Path) *envtest.Link {
	for _, l := range slices.Backward(r.Dials) {
		if r.set.Find(l) == p {
			return l
		}
	}
	return nil
}

// after does something on a link later, if the relay is still in reach.
func (r *rig) after(l *envtest.Link, d time.Duration, f func(*links.Path)) {
	r.Host.After(d, func() {
		if !l.Closed && l.Via == nil && r.accepts(l.Key) {
			f(r.set.Find(l))
		}
	})
}

func (r *rig) reply(l *envtest.Link, d time.Duration, take func(*links.Path)) {
	r.after(l, d, func(p *links.Path) {
		r.set.Heard(p)
		take(p)
	})
}

func (r *rig) handshakeTrip() time.Duration {
	if r.trip == thin {
		return 3 * thin
	}
	return r.trip
}

func (r *rig) takeDial(l *envtest.Link) {
	if l.Limit != 0 && !r.proxied {
		r.Host.After(l.Limit, func() {
			if p := r.set.Find(l); p != nil && p.Dialling() {
				r.set.Fail(p)
			}
		})
	}
	var beat func(*links.Path)
	beat = func(*links.Path) { r.reply(l, 20*second, beat) }
	r.after(l, r.trip, func(*links.Path) {
		l.Connected(func() {
			r.after(l, r.handshakeTrip(), func(p *links.Path) {
				r.set.Opened(p)
				beat(p)
			})
		})
	})
}

func (r *rig) relayAt(address string) roster.Relay {
	name, _, _ := strings.Cut(address, ".")
	return *r.sweep.targets[slices.IndexFunc(r.sweep.targets, func(t *target) bool { return t.relay.Name == name })].relay
}

func (r *rig) takeDatagram(d *envtest.Datagram) {
	if key := r.relayAt(d.Address).Key; r.answers(key) {
		answer := probe.Answerer(key, func(uint64) []byte { return r.claims }, r.Host.Random)(d.Data)
		r.Host.After(r.trip, func() { d.Answered(answer) })
	}
}

func (r *rig) takeFrame(l *envtest.Link, f wire.Frame) {
	switch f := f.(type) {
	case *wire.Hello:
		trip := r.trip
		if len(f.Card) > 0 {
			trip = r.handshakeTrip()
		}
		r.reply(l, trip, func(p *links.Path) {
			r.Keeper.Handle(l, trust.VersionOf(r.Keeper.Bundle()))
			r.set.TakeWelcome(p, &wire.Welcome{Ready: true, Clock: r.Host.Clock().Wall})
		})
	case *wire.FreshnessRequest:
		if r.proves(l.Key) {
			r.reply(l, r.trip, func(*links.Path) { r.TakeProofs(r.proofsFor(f)) })
		}
	case *wire.RollRequest:
		if r.rolls(l.Key) && r.ahead == 0 {
			roll := r.rollFor(f)
			if !r.proves(l.Key) {
				roll = r.rollFor(&wire.RollRequest{Version: f.Version, Nonce: f.Nonce, Itemised: f.Itemised})
			}
			r.reply(l, r.trip+r.gathering, func(p *links.Path) { r.TakeRoll(p, roll) })
		}
	}
}

func (r *rig) proofsFor(f *wire.FreshnessRequest) *wire.FreshnessProofs {
	answer, version := &wire.FreshnessProofs{Request: [2]byte(f.Nonce[:])}, r.Roster().Version+r.ahead
	for _, cell := range r.Roster().Cells {
		for seat, relay := range cell.Relays {
			if cell.Name == f.Cell {
				answer.Vouches = append(answer.Vouches, wire.Vouch{Seat: seat, Version: version, Proof: r.PairOf(relay.Key).Freshness(f.Nonce, version)})
			}
		}
	}
	return answer
}

func (r *rig) home() []roster.Relay { return r.Home().Relays[:] }

// guestDials lists the dials to other cells since some time.
func (r *rig) guestDials(since time.Duration) []*envtest.Link {
	return slices.DeleteFunc(slices.Clone(r.Dials), func(l *envtest.Link) bool { return l.At < since || only(r.home()...)(l.Key) })
}

// during counts the dials to other cells, and the datagrams, while time passes.
func (r *rig) during(d time.Duration) (dials, datagrams int) {
	began, before := r.Now(), len(r.Datagrams)
	r.run(d)
	return len(r.guestDials(began)), len(r.Datagrams) - before
}

func sent[F wire.Frame](r *rig) (frames []F) {
	for _, l := range r.Dials {
		frames = append(frames, envtest.Sent[F](l)...)
	}
	return frames
}

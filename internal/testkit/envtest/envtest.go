// Package envtest gives a part of an endpoint an Env in virtual time, whose network is the test's own
// script. It shows what the part dials and sends, and nothing answers unless the test does.
package envtest

import (
	"crypto/ed25519"
	"log/slog"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/trust"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim/world"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

// A Rig is one device's surroundings.
type Rig struct {
	*env.Env
	Card *card.Card
	// Changed, if set, follows each new roster.
	Changed func(old *roster.Bundle)

	Dials     []*Link
	Datagrams []*Datagram
	Polls     []time.Duration // of any mirror
	// Mirror, if set, is given the end of each poll. Otherwise none ever ends.
	Mirror func(done func(body []byte, err error))
	// Answer is what the part gave to AnswerProbes.
	Answer func([]byte) []byte

	t         *testing.T
	world     *world.World
	authority *rostertest.Authority
	enroller  ed25519.PrivateKey
	pairs     map[roster.Key]*proof.Pairs
}

// A Link is a dial, and what has been sent on it.
type Link struct {
	host.Link // nil: the parts call nothing else
	host.Route
	At     time.Duration
	Sent   []wire.Frame
	Read   int64
	Closed bool
}

func (l *Link) Peer() roster.Key    { return l.Key }
func (l *Link) Send(f wire.Frame)   { l.Sent = append(l.Sent, f) }
func (l *Link) BytesRead() int64    { return l.Read }
func (l *Link) BytesArrived() int64 { return l.Read }
func (l *Link) Binding() [32]byte   { return [32]byte{} }
func (l *Link) Protocol() int       { return wire.NewestProtocol }
func (l *Link) Allow(host.Class)    {}
func (l *Link) Close()              { l.Closed = true }

// Sent lists the frames of one type that were sent on a link.
func Sent[F wire.Frame](l *Link) (frames []F) {
	for _, f := range l.Sent {
		if f, ok := f.(F); ok {
			frames = append(frames, f)
		}
	}
	return frames
}

// A Datagram is one that has been sent.
type Datagram struct {
	At       time.Duration
	Address  string
	Data     []byte
	Answered func([]byte)
	Stopped  bool
}

func (d *Datagram) Stop() { d.Stopped = true }

type scripted struct {
	host.Host
	rig *Rig
}

func (s scripted) Dial(route host.Route) host.Link {
	l := &Link{Route: route, At: s.Now()}
	s.rig.Dials = append(s.rig.Dials, l)
	return l
}

func (s scripted) Probe(address string, data []byte, answered func([]byte)) host.Timer {
	d := &Datagram{At: s.Now(), Address: address, Data: data, Answered: answered}
	s.rig.Datagrams = append(s.rig.Datagrams, d)
	return d
}

func (s scripted) AnswerProbes(answer func([]byte) []byte) { s.rig.Answer = answer }

func (s scripted) Fetch(_, _ string, done func([]byte, error)) {
	s.rig.Polls = append(s.rig.Polls, s.Now())
	if s.rig.Mirror != nil {
		s.rig.Mirror(done)
	}
}

// New returns a device in a network of so many cells, with a mirror. It has been up for a minute.
func New(t *testing.T, cells int) *Rig {
	t.Helper()
	w := world.New(1)
	r := &Rig{t: t, world: w, authority: rostertest.New(w, "test"), pairs: make(map[roster.Key]*proof.Pairs)}
	enroller := rostertest.NewKey(w)
	r.enroller = enroller
	listed, keys := rostertest.Cells(w, cells)
	for key, private := range keys {
		r.pairs[key] = proof.NewPairs(private, 1)
	}
	first := r.authority.Sign(roster.Roster{
		Issued: w.Time(), Cells: listed, Enrollers: []roster.Key{roster.KeyOf(enroller)}, Mirrors: []string{"https://mirror.test/roster"},
	})
	identity, err := card.NewIdentity("amina", w)
	r.must(err)
	r.Card = card.Issue("test", enroller, identity.Public(), 1)
	node := w.Add("amina", roster.KeyOf(identity.Key))
	node.Disk = world.NewDisk()
	r.must(trust.Pin(node.Disk, first, host.Reading{Wall: w.Time()}))
	node.Start(func(p *world.Process) host.Machine {
		h := scripted{p, r}
		keeper, err := trust.NewKeeper(h, node.Disk, r.trustChanged)
		r.must(err)
		r.Env = &env.Env{
			Host: h, Store: p.Store, Keeper: keeper, Identity: identity, Pairs: proof.NewPairs(identity.Key, 256), Chance: host.NewChance(h),
			Notify: func(report.Event) {}, Log: slog.New(slog.DiscardHandler),
		}
		r.Adopt()
		return nil
	})
	w.Run(time.Minute)
	return r
}

func (r *Rig) must(err error) {
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *Rig) trustChanged(old *roster.Bundle) {
	if old == r.Keeper.Bundle() {
		return
	}
	r.Adopt()
	if r.Changed != nil {
		r.Changed(old)
	}
}

// Enrol makes another device of the network.
func (r *Rig) Enrol(name string, serial uint64) (*card.Identity, *card.Card) {
	identity, err := card.NewIdentity(name, r.world)
	r.must(err)
	return identity, card.Issue("test", r.enroller, identity.Public(), serial)
}

// Run lets time pass.
func (r *Rig) Run(d time.Duration) { r.world.Run(d) }

// Sign signs the next roster. Change may be nil.
func (r *Rig) Sign(change func(*roster.Roster)) *roster.Bundle {
	next := rostertest.Next(r.Keeper.Bundle(), r.world.Time())
	if change != nil {
		change(&next)
	}
	return r.authority.Sign(next)
}

// Publish gives the device the next roster, and waits until it is stored.
func (r *Rig) Publish(change func(*roster.Roster)) {
	next := r.Sign(change)
	r.must(r.Keeper.Take(next.Bytes()))
	for r.Roster().Version != next.Roster.Version {
		r.Run(time.Millisecond)
	}
}

// Burn publishes a roster without the relay.
func (r *Rig) Burn(key roster.Key) {
	cell, seat, _ := r.Roster().Find(key)
	replacement, private := rostertest.NewRelay(r.world, r.Roster().Cells[cell].Relays[seat].Name+"2")
	r.pairs[replacement.Key] = proof.NewPairs(private, 1)
	r.Publish(func(next *roster.Roster) { rostertest.Burn(next, r.Roster().Version+1, cell, seat, replacement) })
}

// Foreign lists the cells that are not the device's home.
func (r *Rig) Foreign() (cells []*roster.Cell) {
	for i := range r.Roster().Cells {
		if cell := &r.Roster().Cells[i]; cell != r.Home() {
			cells = append(cells, cell)
		}
	}
	return cells
}

// PairOf is the key that a relay shares with the device.
func (r *Rig) PairOf(relay roster.Key) *proof.Pair {
	return r.pairs[relay].With(roster.KeyOf(r.Identity.Key))
}

// Expect fails the test with a sentence unless something holds.
func (r *Rig) Expect(holds bool, otherwise string, args ...any) {
	r.t.Helper()
	if !holds {
		r.t.Errorf(otherwise, args...)
	}
}

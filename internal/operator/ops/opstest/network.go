// Package opstest runs a network of real relays inside a test, on loopback.
package opstest

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/daemon"
	"tideline.example/driftwood/internal/testkit/porttest"
	"tideline.example/driftwood/internal/testkit/sparse"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

// Patience is for clients in tests, whose machine may be very busy.
const Patience = 2 * time.Minute

// A Network is a root, an enroller and their relays. They stop when the test ends.
type Network struct {
	Authority *rostertest.Authority
	Enroller  ed25519.PrivateKey
	Bundle    *roster.Bundle // the last that was signed, published or not
	Relays    map[string]*Relay

	t      testing.TB
	first  *roster.Bundle
	apart  bool
	cellAt sync.Map // a cell's name, by the address of each of its relays
}

// A Relay is one server of the network.
type Relay struct {
	roster.Relay
	Private ed25519.PrivateKey
	Stop    func()
	Skew    atomic.Int64 // how far its clock is ahead, as a time.Duration

	listener net.Listener
	dir      string
}

// New starts the cells c01, c02 and so on, with the relays c01-a to c01-c in the first.
func New(t testing.TB, cells int) *Network { return start(t, cells, false) }

// NewApart is New for relays that reach only their own cell.
func NewApart(t testing.TB, cells int) *Network { return start(t, cells, true) }

func start(t testing.TB, cells int, apart bool) *Network {
	n := &Network{t: t, apart: apart, Authority: rostertest.New(rand.Reader, "tideline"), Enroller: rostertest.NewKey(rand.Reader), Relays: make(map[string]*Relay)}
	r := roster.Roster{Issued: time.Now().Truncate(time.Second), Enrollers: []roster.Key{roster.KeyOf(n.Enroller)}, Cells: make([]roster.Cell, cells)}
	for i := range r.Cells {
		r.Cells[i].Name = fmt.Sprintf("c%02d", i+1)
		for seat := range r.Cells[i].Relays {
			r.Cells[i].Relays[seat] = n.reserve(fmt.Sprintf("%s-%c", r.Cells[i].Name, 'a'+seat)).Relay
		}
	}
	n.first = n.Authority.Sign(r)
	n.Bundle = n.first
	for _, relay := range n.Relays {
		n.start(relay)
	}
	return n
}

func (n *Network) reserve(name string) *Relay {
	relay := &Relay{Private: rostertest.NewKey(rand.Reader), listener: porttest.Listen(n.t)}
	relay.Relay = roster.Relay{Name: name, Key: roster.KeyOf(relay.Private), Addresses: []string{relay.listener.Addr().String()}}
	n.Relays[name] = relay
	cell, _, _ := strings.Cut(name, "-")
	n.cellAt.Store(relay.Addresses[0], cell)
	return relay
}

func (n *Network) start(relay *Relay) {
	relay.dir = n.t.TempDir()
	if _, err := daemon.InitWithKey(relay.dir, relay.Name, relay.Addresses, relay.Private); err != nil {
		n.t.Fatal(err)
	}
	n.run(relay)
}

// Resume starts a relay that was stopped.
func (n *Network) Resume(relay *Relay) {
	var err error
	if relay.listener, err = net.Listen("tcp", relay.Addresses[0]); err != nil {
		n.t.Fatal(err)
	}
	n.run(relay)
}

func (r *Relay) clock() host.Reading {
	now := live.SystemClock()
	now.Wall = now.Wall.Add(time.Duration(r.Skew.Load()))
	return now
}

func (n *Network) dialFor(relay *Relay) live.DialFunc {
	if !n.apart {
		return nil
	}
	own, _ := n.cellAt.Load(relay.Addresses[0])
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if cell, _ := n.cellAt.Load(address); cell != own {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
}

// Status gives a relay a roster, and asks how it is.
func (r *Relay) Status(t testing.TB, b *roster.Bundle) *wire.Status {
	conn, err := live.Connect(t.Context(), rostertest.NewKey(rand.Reader), host.Route{Key: r.Key, Addresses: r.Addresses})
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	for err = conn.Send(&wire.Roster{Data: b.Bytes()}, new(wire.StatusRequest)); err == nil; {
		var frame wire.Frame
		frame, err = conn.Receive()
		if status, ok := frame.(*wire.Status); ok {
			return status
		}
	}
	t.Fatal(err)
	return nil
}

// DiskBytes is the size of a relay's tables and logs.
func (r *Relay) DiskBytes() (size int64) {
	filepath.Walk(r.dir, func(path string, info os.FileInfo, err error) error {
		if err == nil && (filepath.Ext(path) == ".sst" || filepath.Ext(path) == ".log") {
			size += info.Size()
		}
		return nil
	})
	return size
}

func (n *Network) run(relay *Relay) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if err := daemon.Run(ctx, daemon.Config{FS: sparse.FS, Dir: relay.dir, Listener: relay.listener, Dial: n.dialFor(relay), Clock: relay.clock, Roster: n.first.Bytes()}); err != nil {
			n.t.Errorf("relay %s: %v", relay.Name, err)
		}
	})
	relay.Stop = func() { cancel(); running.Wait() }
	n.t.Cleanup(relay.Stop)
}

// Sign signs the next roster, and tells no relay. Change may be nil.
func (n *Network) Sign(change func(*roster.Roster)) *roster.Bundle {
	r := rostertest.Next(n.Bundle, time.Now().Truncate(time.Second))
	if change != nil {
		change(&r)
	}
	r.NoteFormer(n.Bundle.Roster)
	n.Bundle = n.Authority.Sign(r)
	return n.Bundle
}

// Burn starts a replacement for each of these relays of one cell, with "2" after its name, and
// signs the roster that seats them. The old ones keep running.
func (n *Network) Burn(names ...string) *roster.Bundle {
	return n.Sign(func(r *roster.Roster) {
		for _, name := range names {
			cell, seat, _ := n.Bundle.Roster.Find(n.Relays[name].Key)
			replacement := n.reserve(name + "2")
			n.start(replacement)
			rostertest.Burn(r, n.Bundle.Roster.Version+1, cell, seat, replacement.Relay)
		}
		for i, removed := range r.Removed {
			r.Removed[i].Awaited = removed.Awaited || len(names) > 1 && slices.Contains(names, removed.Name)
		}
	})
}

// AddCell starts three more relays, and signs the roster that makes them a cell.
func (n *Network) AddCell(name string) *roster.Bundle {
	return n.Sign(func(r *roster.Roster) {
		cell := roster.Cell{Name: name, Added: r.Issued}
		for seat := range cell.Relays {
			relay := n.reserve(name + "-" + string(rune('a'+seat)))
			n.start(relay)
			cell.Relays[seat] = relay.Relay
		}
		r.Cells = append(r.Cells, cell)
	})
}

// Identity makes a device's keys.
func Identity(name string) *card.Identity {
	id, err := card.NewIdentity(name, rand.Reader)
	if err != nil {
		panic(err)
	}
	return id
}

// Issue signs a first card for each device, and publishes none.
func (n *Network) Issue(devices ...*card.Identity) (cards []*card.Card) {
	for _, id := range devices {
		cards = append(cards, card.Issue(n.Bundle.Roster.Network, n.Enroller, id.Public(), 1))
	}
	return cards
}

// Appear connects a device to its home relays under roster b. It then takes no newer roster, as
// if it were frozen, and stays until the test ends.
func (n *Network) Appear(id *card.Identity, c *card.Card, b *roster.Bundle) {
	sum := b.Sum()
	for _, relay := range b.Roster.Cells[b.Roster.Home(id.Name)].Relays {
		conn, err := live.Connect(n.t.Context(), id.Key, host.Route{Key: relay.Key, Addresses: relay.Addresses})
		if err == nil {
			err = conn.Send(&wire.Version{Version: b.Rank(), Sum: [8]byte(sum[:])}, &wire.Hello{Card: c.Bytes()})
		}
		for welcomed := false; err == nil && !welcomed; {
			var frame wire.Frame
			frame, err = conn.Receive()
			_, welcomed = frame.(*wire.Welcome)
		}
		if err != nil {
			n.t.Fatal(err)
		}
		go func() {
			for conn.Send(&wire.Prefer{}) == nil && n.t.Context().Err() == nil { // as a keep-alive
				time.Sleep(5 * time.Second)
			}
		}()
	}
}

// Eventually fails the test unless the condition comes true.
func Eventually(t testing.TB, what string, condition func() bool) {
	t.Helper()
	for start := time.Now(); !condition(); time.Sleep(50 * time.Millisecond) {
		if time.Since(start) > 2*Patience {
			t.Fatalf("it never happened that %s", what)
		}
	}
}

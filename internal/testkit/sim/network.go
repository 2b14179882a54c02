// Package sim runs the real relay and device code in a simulated world, and checks the network's
// promises at every step. A test scripts what happens, or lets a seed draw it with [Random]
// or [Harsh].
//
//	go test ./internal/testkit/sim -run Random -seeds 100000 -workers 12 -timeout 0
//	go test ./internal/testkit/sim -run Random -seed 4711 -seeds 1 -story -v
//
// The second replays one seed and prints what happens; -frames adds every frame. Scripts take
// -seed, -story and -frames too.
package sim

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/relay"
	"tideline.example/driftwood/internal/testkit/sim/world"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

const (
	NetworkName = "sim"
	MirrorURL   = "https://mirror.test/roster"
	recoveryURL = "https://recovery.test/roster"
	LookEvery   = 100 * time.Millisecond
)

// Config describes a network as it starts.
type Config struct {
	Seed           uint64
	Cells, Devices int
	Life           time.Duration // of each roster; zero is a week
	Limits         relay.Limits
	RollCalls      bool      // devices take part in them, and are Unwatched
	LeastCrowd     int       // if set, the roster allows letters to many, and a send to so many names is one
	Trace          io.Writer // gets what happens, if set
	Frames         bool      // and every frame
}

// A Network is relays, devices and their operator in one world. A broken promise fails the test.
type Network struct {
	*world.World
	Config Config

	Root             *rostertest.Authority
	Enroller         ed25519.PrivateKey
	Bundle           *roster.Bundle // the newest that was published
	Mirror, Recovery *world.Node
	Relays           []*Relay // all that there have been
	Devices          []*Device
	Messages         []*Message
	Bundled          int                          // letters that have gone up in bundles
	Spares           bool                         // fresh relays start on the roster before the one that seats them
	ByCommand        bool                         // a restored device is told that it was, as by the restore command
	Garbling         bool                         // a script spoils frames on their way, so honest relays may be banned
	Life             func(*Message) time.Duration // if set, after how long each new message disappears

	T            *testing.T
	Operator     *operator
	Bundles      []*roster.Bundle
	Published    []*card.Card
	Signed       map[[32]byte]bool
	ByKey        map[roster.Key]*Relay
	Cuts         []*Cut
	writtenOff   []string
	asleep       bool // in Skip, where there is nothing to audit
	disownedSome bool // an enroller has been dropped, so a card may be void
	cells        int  // how many have been named
	jobs         int  // and how many of those
	bridging
	ledger
	claimLedger
}

// New starts a network and returns once its devices are connected.
func New(t *testing.T, config Config) *Network {
	MaySkip(t)
	config.Life = cmp.Or(config.Life, rostertest.Life)
	n := &Network{
		World: world.New(config.Seed), Config: config, T: t, ledger: newLedger(),
		Signed: make(map[[32]byte]bool), ByKey: make(map[roster.Key]*Relay),
	}
	n.Trace, n.Frames, n.Blocked, n.Watch = config.Trace, config.Frames, n.blocked, n.watch
	n.WatchDatagram, n.Admits = n.watchDatagram, admits
	n.Root, n.Enroller = rostertest.New(n, NetworkName, recoveryURL), rostertest.NewKey(n)
	n.Mirror, n.Recovery = n.Add("mirror", roster.Key{}), n.Add("recovery", roster.Key{})
	n.Operator = newOperator(n)

	first := roster.Roster{Mirrors: []string{MirrorURL}, Enrollers: []roster.Key{roster.KeyOf(n.Enroller)}, LettersToMany: config.LeastCrowd > 0}
	for range config.Cells {
		first.Cells = append(first.Cells, n.NewCell(n.nextCellName()))
	}
	n.release(n.sign(first))
	n.Mirror.Page, n.Recovery.Page = n.Bundle.Bytes(), n.Bundle.Bytes()
	var cards []*card.Card
	for i := range config.Devices {
		cards = append(cards, n.NewDevice(fmt.Sprint("d", i), 1).Card)
	}
	n.PublishCards(cards...)
	n.Await("the first relays to settle", time.Minute, n.Settled)
	for _, d := range n.Devices {
		d.Start()
	}
	n.Await("the devices to connect", time.Minute, func() bool {
		return !slices.ContainsFunc(n.Devices, func(d *Device) bool { return len(d.Status().Connected) < 3 })
	})
	// Otherwise the first mail would be called saved later than it can be, and a fault would find it safer.
	n.Await("the devices to search", time.Minute, func() bool {
		waiting := slices.DeleteFunc(slices.Clone(n.Devices), func(d *Device) bool { return d.Endpoint.Searched() })
		return len(waiting) == 0
	})
	n.audit()
	n.auditClaims()
	return n
}

// Failf ends the test.
func (n *Network) Failf(format string, args ...any) {
	n.T.Helper()
	n.Logf("FAILED: "+format, args...)
	n.T.Fatalf("seed %d at %.3fs: %s", n.Config.Seed, n.Elapsed().Seconds(), fmt.Sprintf(format, args...))
}

// Within lets time pass until done says so, and reports whether it did in time.
func (n *Network) Within(limit time.Duration, done func() bool) bool {
	for end := n.Elapsed() + limit; !done(); n.Run(LookEvery) {
		if n.Elapsed() >= end {
			return false
		}
	}
	return true
}

// Await is Within for what must happen.
func (n *Network) Await(what string, limit time.Duration, done func() bool) {
	n.T.Helper()
	if !n.Within(limit, done) {
		n.Failf("waited %v in vain for %s\n%s", limit, what, n.describe())
	}
}

// Never lets time pass, and fails as soon as something happens that must not.
func (n *Network) Never(what string, during time.Duration, happened func() bool) {
	n.T.Helper()
	if n.Within(during, happened) {
		n.Failf("%s\n%s", what, n.describe())
	}
}

// Skip lets a long time pass at little cost, with every machine asleep.
func (n *Network) Skip(d time.Duration) {
	n.Logf("everything sleeps for %v", d)
	awake := slices.DeleteFunc(n.nodes(), (*world.Node).Paused)
	for _, node := range awake {
		node.Pause()
	}
	n.Run(min(d, time.Minute)) // by then nothing moves any more
	n.asleep = true
	n.Run(max(d-time.Minute, 0))
	n.asleep = false
	for _, node := range awake {
		node.Resume()
	}
}

func (n *Network) nodes() []*world.Node {
	return append(NodesOf(n.Relays), NodesOf(n.Devices)...)
}

// Cell returns the relays in the seats of a cell of the newest roster.
func (n *Network) Cell(name string) (seats []*Relay) {
	for _, cell := range n.Bundle.Roster.Cells {
		for _, seat := range cell.Relays {
			if cell.Name == name {
				seats = append(seats, n.ByKey[seat.Key])
			}
		}
	}
	return seats
}

// Seated returns every relay that has a seat in the newest roster.
func (n *Network) Seated() []*Relay {
	return slices.DeleteFunc(slices.Clone(n.Relays), func(r *Relay) bool { return !r.Seated() })
}

// describe says how every machine sees itself, for a failure's message.
func (n *Network) describe() string {
	text := fmt.Sprintf("the newest roster is version %d\n", n.Bundle.Roster.Version)
	for _, r := range n.Relays {
		if r.Up() {
			s := r.Status()
			text += fmt.Sprintf("  %s%v seated=%v version=%d ready=%v settled=%v queued=%d waiting=%v\n",
				r, r.Modes, r.Seated(), s.Version, s.Ready, s.Settled, s.Queued, s.WaitingFor)
		}
	}
	for _, d := range n.Devices {
		if d.Up() {
			s := d.Status()
			text += fmt.Sprintf("  %s cell=%s version=%d cause=%q cutoff=%v connected=%v unsaved=%d undelivered=%d\n",
				d, s.Cell, s.Version, s.Cause, s.CutOff, s.Connected, s.Unsaved, s.Undelivered)
		}
	}
	return text
}

// admits reports whether a caller is a relay's own device.
func admits(from, to *world.Node) bool {
	d, isDevice := from.Role.(*Device)
	return isDevice && slices.ContainsFunc(d.Home(), func(r *Relay) bool { return r.Node == to })
}

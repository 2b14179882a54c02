// Package devicetest runs a small network of real relays inside a test, and enrols devices in it.
package devicetest

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/relay/daemon"
	"tideline.example/driftwood/internal/testkit/porttest"
	"tideline.example/driftwood/internal/testkit/race"
	"tideline.example/driftwood/internal/testkit/sparse"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

// Patience bounds a test's waits. It only turns a hang into a failure.
const Patience = race.Slowdown * 5 * time.Minute

// A Network is relays on loopback, with their root and an enroller.
type Network struct {
	Bundle     *roster.Bundle // the last one signed
	Enroller   ed25519.PrivateKey
	RelayLayer host.Layer // if it is set before StartRelays

	t         testing.TB
	authority *rostertest.Authority
	dir       string
	listeners map[string]net.Listener
	stops     []func()
}

// Start runs a network of some cells until the test ends.
func Start(t testing.TB, cells int) *Network {
	n := New(t, cells)
	n.StartRelays()
	n.AwaitReady()
	return n
}

// AwaitReady returns once every relay takes mail, which none does until it knows who is revoked.
func (n *Network) AwaitReady() {
	refuses := func(r ops.RelayState) bool { return !r.Up || !r.Status.Ready || r.Status.LacksRecords }
	client, ctx := ops.Client{Patience: Patience}, Context(n.t)
	for cell := range n.Bundle.Roster.Cells {
		for slices.ContainsFunc(client.Survey(ctx, n.Bundle).Seats(cell), refuses) {
			Check(ctx.Err())
			time.Sleep(10 * time.Millisecond)
		}
	}
}

// New returns a network whose relays have not started. Their ports are taken but silent.
func New(t testing.TB, cells int) *Network {
	n := &Network{
		Enroller: rostertest.NewKey(rand.Reader), t: t, authority: rostertest.New(rand.Reader, "testnet"),
		dir: t.TempDir(), listeners: make(map[string]net.Listener),
	}
	r := roster.Roster{Issued: time.Now().Add(-time.Hour).Truncate(time.Second), Enrollers: []roster.Key{roster.KeyOf(n.Enroller)}}
	for i := range cells {
		cell := roster.Cell{Name: fmt.Sprintf("c%02d", i+1)}
		for seat := range cell.Relays {
			name := fmt.Sprintf("%s-%c", cell.Name, 'a'+seat)
			listener := porttest.Listen(t)
			n.listeners[name] = listener
			cell.Relays[seat] = Must(daemon.Init(filepath.Join(n.dir, name), name, []string{listener.Addr().String()}))
		}
		r.Cells = append(r.Cells, cell)
	}
	n.Bundle = n.authority.Sign(r)
	t.Cleanup(n.StopRelays)
	return n
}

// Withdraw keeps a cell's relays from starting, and returns their ports for a test to close or
// to answer on in their place.
func (n *Network) Withdraw(cell int) (ports []net.Listener) {
	for _, relay := range n.Bundle.Roster.Cells[cell].Relays {
		ports = append(ports, n.listeners[relay.Name])
		delete(n.listeners, relay.Name)
	}
	return ports
}

// StartRelays starts every relay, once.
func (n *Network) StartRelays() {
	for name, listener := range n.listeners {
		ctx, cancel := context.WithCancel(context.Background())
		config := daemon.Config{FS: sparse.FS, Dir: filepath.Join(n.dir, name), Listener: listener, Roster: n.Bundle.Bytes(), Layer: n.RelayLayer}
		var running sync.WaitGroup
		running.Go(func() {
			if err := daemon.Run(ctx, config); err != nil && ctx.Err() == nil {
				n.t.Errorf("relay %s: %v", name, err)
			}
		})
		n.stops = append(n.stops, func() { cancel(); running.Wait() })
	}
}

// StopRelays stops every relay for good.
func (n *Network) StopRelays() {
	for _, stop := range n.stops {
		stop()
	}
}

// Renew signs the next roster, which expires after life, and hands it to nobody.
func (n *Network) Renew(life time.Duration, changes ...func(*roster.Roster)) *roster.Bundle {
	r := rostertest.Next(n.Bundle, n.Bundle.Roster.Issued.Add(time.Second))
	r.Expires = time.Now().Add(life).Truncate(time.Second)
	for _, change := range changes {
		change(&r)
	}
	n.Bundle = n.authority.Sign(r)
	return n.Bundle
}

// Publish hands the last roster to the relays.
func (n *Network) Publish() { Must(ops.Client{Patience: Patience}.Publish(Context(n.t), n.Bundle)) }

// Enrol issues a pass for each request, and publishes the cards if the relays run.
func (n *Network) Enrol(requests ...*card.Request) (passes []*card.Pass) {
	var cards []*card.Card
	for _, request := range requests {
		issued := card.Issue(n.Bundle.Roster.Network, n.Enroller, request, 1)
		cards, passes = append(cards, issued), append(passes, &card.Pass{Card: issued, Bundle: n.Bundle})
	}
	if len(n.stops) > 0 {
		Check(ops.Client{Key: n.Enroller, Patience: Patience}.PublishCards(Context(n.t), n.Bundle, cards))
	}
	return passes
}

// Absent enrols devices that never connect.
func (n *Network) Absent(names ...string) {
	var requests []*card.Request
	for _, name := range names {
		requests = append(requests, Must(card.NewIdentity(name, rand.Reader)).Public())
	}
	n.Enrol(requests...)
}

// Folder returns the folder of a new device that has joined.
func (n *Network) Folder(name string) string {
	dir := filepath.Join(n.dir, "devices", name)
	request := Must(card.ParseRequest(Must(device.Init(dir, name))))
	Check(device.Join(dir, n.Enrol(request)[0].Bytes(), n.Bundle.Fingerprint()))
	return dir
}

// Device returns a new device, open until the test ends.
func (n *Network) Device(name string) *device.Device {
	return Open(n.t, n.Folder(name), device.Options{})
}

// Open opens a device until the test ends.
func Open(t testing.TB, dir string, options device.Options) *device.Device {
	d := Must(device.Open(dir, options))
	t.Cleanup(func() { d.Close() })
	return d
}

// Next waits for a device's first message after a position.
func Next(t testing.TB, d *device.Device, after uint64) (message device.Incoming) {
	Must(d.WaitStatus(Context(t), func(s device.Status) bool { return s.InboxPos >= after }))
	for message, err := range d.Follow(Context(t), after) {
		return Must(message, err)
	}
	return message
}

// Context ends with the test, or after Patience.
func Context(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	t.Cleanup(cancel)
	return ctx
}

// Check panics on an error in a step that is not what the test is about.
func Check(err error) {
	if err != nil {
		panic(err)
	}
}

// Must is Check for a step with a result.
func Must[T any](value T, err error) T {
	Check(err)
	return value
}

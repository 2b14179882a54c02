// Package device is the library that an app embeds to be a Driftwood device.
//
// A device lives in a folder. [Init] makes its keys there, and [Join] adds the pass that an
// enroller returns. From then on, [Open] runs it:
//
//	d, err := device.Open(dir, device.Options{})
//	...
//	defer d.Close()
//	sent, err := d.Send(ctx, "bilal", []byte("Road north is open"), "")
//	...
//	for message, err := range d.Follow(ctx, lastPos) { ... }
//
// While it is open, the device keeps its connections and its roster fresh by itself. All
// methods are safe for concurrent use.
package device

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"tideline.example/driftwood/internal/app/devicedir"
	"tideline.example/driftwood/internal/app/rollcall"
	"tideline.example/driftwood/internal/app/seam"
	"tideline.example/driftwood/internal/endpoint"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/egress"
	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/platform/logqueue"
	"tideline.example/driftwood/internal/protocol/host"
)

// Options say how a device is unlocked, and how it uses the network. The zero value suits most apps.
type Options struct {
	// Secret unlocks the folder. If that has no protection yet, it gets this secret from InitWith,
	// JoinWith or JoinByInvitationWith, and from Open if the secret is a key.
	Secret Secret

	// OnUpgrade, if set, is called when the folder of an earlier release has been converted, which cannot be undone.
	OnUpgrade func()

	// Offline opens the folder without connecting to anything.
	Offline bool
	// Brief is for a program that closes the device as soon as its work is done. The device then searches for a
	// newer roster at once, and shows no mail as saved before that. Close it only when Status.Searching is false.
	Brief bool

	// FetchLimit, Lend and Courier, if they are set, hold for this run only. They take the place of what
	// Attachments.SetFetchLimit, Device.Lend and Camp.SetCourier have stored.
	FetchLimit int64
	Lend       int64
	Courier    bool

	// Neighbours are the addresses of other devices to swap rosters with.
	Neighbours []string
	// GossipListen is the address on which neighbours may reach this device.
	GossipListen string
	// Discover finds neighbours on the local network by multicast DNS, which also shows that
	// network that a Driftwood device is present.
	Discover bool
	// Discovery, if set, finds neighbours in place of multicast DNS.
	Discovery Discovery

	// BridgeLink is for JoinWith and JoinByInvitationWith. It is a link that the operator has made for this device, or for
	// its invitation. The device joins through those bridges, and keeps them.
	BridgeLink string
	// JoinDirectly is the user's word that an invitation which needs such a link may call the relays without one.
	JoinDirectly bool

	// Proxy is the URL of an HTTP or SOCKS5 proxy for every outgoing connection, such as
	// socks5h://127.0.0.1:9050. If it is empty and Dial is nil, HTTPS_PROXY or ALL_PROXY names one.
	Proxy string
	// Dial opens every outgoing connection, to the proxy if there is one. The default is TCP.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// Log gets remarks, never a body or a key, from a goroutine of their own. If its handler falls far
	// behind, some are dropped and counted. The default is silence.
	Log *slog.Logger
}

// A Device is an open device.
type Device struct {
	log *logqueue.Handler

	host    *live.Host
	store   devicedir.Store
	files   *devicedir.Files // nil if the lab has given the device no folder
	opened  time.Time
	offline bool
	brief   bool
	proxy   string

	neighbours *neighbours
	lender     lender
	line       line
	sweeping   sync.Mutex // for all of sweepFiles
	closeOnce  sync.Once
	started    chan struct{} // closed when Open is done with it
	closeErr   error

	// The rest belongs to the host's loop.
	core      *endpoint.Endpoint
	rollCalls rollcall.Set
	damagedAt time.Time // of the last damage that the core was told of
	notify    func(*endpoint.Endpoint, Event)
	listeners []*listener
	waiters   map[uint64][]*listener // by outbox position
}

// Open runs the device in dir until Close. It does not wait for a connection. A folder can be
// open once at a time: otherwise the error is ErrInUse.
func Open(dir string, o Options) (*Device, error) { return OpenWith(dir, o, seam.Seams{}) }

// OpenWith is Open for this module's web app, lab and tests, which alone can name its last argument.
func OpenWith(dir string, o Options, s seam.Seams) (*Device, error) {
	if o.Log == nil {
		o.Log = slog.New(slog.DiscardHandler)
	}
	log := logqueue.NewHandler(o.Log.Handler()) // the loop logs, and must never wait for the app
	o.Log = slog.New(log)
	if s.Clock == nil {
		s.Clock = live.SystemClock
	}
	if err := checkNeighbours(o.Neighbours); err != nil {
		return nil, err
	}
	if o.Proxy != "" {
		if err := egress.CheckProxy(o.Proxy); err != nil {
			return nil, err
		}
	}
	parts, err := openParts(dir, o, s)
	if err != nil {
		return nil, err
	}
	d := &Device{started: make(chan struct{}), files: parts.Files, log: log, opened: time.Now(), offline: o.Offline, brief: o.Brief, waiters: make(map[uint64][]*listener)}
	d.neighbours = newNeighbours(d, parts.Identity.Name)
	d.proxy = egress.Config{Proxy: o.Proxy, Dial: o.Dial}.ChosenProxy()
	config := live.Config{Key: parts.Identity.Key, Dial: o.Dial, Sockets: s.Sockets, Outlet: s.Outlet, Web: s.Web, Proxy: o.Proxy, Clock: s.Clock, Layer: s.Layer, Log: o.Log}
	if d.files != nil {
		config.AddressFile, config.AddressCipher = d.files.AddressFile(), d.files
	}
	defer close(d.started)
	d.host = live.New(config)
	if !o.Offline {
		d.host.WatchNetwork(d.NetworkChanged)
	}
	d.store = parts.OpenStore(d.host)
	err = d.host.Start(func(h host.Host) (host.Machine, error) {
		core, err := endpoint.New(endpoint.Config{
			Host: h, Store: d.store, Vault: parts.Vault, SpareDeal: parts.SpareDeal, Identity: parts.Identity, Card: parts.Card, RollCalls: &d.rollCalls,
			Verifier: s.Verifier, Pairs: s.Pairs, Offline: o.Offline, Brief: o.Brief, Notify: d.dispatch, Log: o.Log, FetchLimit: o.FetchLimit,
		})
		if err != nil {
			return nil, err
		}
		d.core, d.notify = core, s.Notify
		if d.files != nil {
			core.Attachments().Shelf().HasRow = d.files.HasRow
			core.Index().Loss = d.loss
			d.passOnDamage() // before an upload can take a file that is back for one that is lost
		}
		d.dispatch(Event{Kind: RosterChanged})
		return core, nil
	})
	if err == nil && !o.Offline {
		err = d.neighbours.meet(o, s.Gossip, s.GossipDatagrams)
	}
	if err == nil && !o.Offline {
		if err = d.resume(o); err != nil {
			d.neighbours.close()
		}
	}
	if errors.Is(d.failure(), ErrWiped) {
		return nil, errors.Join(ErrWiped, d.Close())
	}
	if err != nil {
		d.host.Close()
		d.store.Close()
		log.Flush(logTimeout)
		return nil, err
	}
	d.Unsent().resume()
	openDevices.Store(d, nil)
	return d, nil
}

// logTimeout is how long a device that ends waits for its last remarks to be taken.
const logTimeout = 2 * time.Second

func openParts(dir string, o Options, s seam.Seams) (*devicedir.Parts, error) {
	if s.Parts != nil {
		return s.Parts, nil
	}
	return o.folder(dir).Open()
}

// Close writes what is pending to disk, and frees the folder. Queued messages go on at the
// next Open.
func (d *Device) Close() error {
	d.closeOnce.Do(func() {
		openDevices.Delete(d)
		d.closeLender()
		d.neighbours.close()
		// A full disk must not keep the app from quitting, and a crash loses nothing anyway.
		ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
		defer cancel()
		d.await(ctx, func(done func(error)) { d.core.Stop(func() { done(nil) }) })
		d.host.Close()
		wiped := d.files != nil && errors.Is(d.failure(), ErrWiped)
		if wiped {
			d.files.Wipe() // the keys go before a slow disk can hold that up
		}
		d.closeErr = d.store.Close()
		if wiped {
			d.closeErr = d.files.Wipe() // and then whatever the store still had open
		}
		d.log.Flush(logTimeout)
	})
	return d.closeErr
}

// Done is closed when the device has stopped: after Close or a wipe, or when it cannot use its folder.
func (d *Device) Done() <-chan struct{} { return d.host.Done() }

// Err is nil while the device runs, and then says why it stopped.
func (d *Device) Err() error {
	select {
	case <-d.Done():
		return d.stopped()
	default:
		return nil
	}
}

// failure is what has stopped the host. A write may be the first to meet a wipe, as a file that is gone.
func (d *Device) failure() error {
	err := d.host.Err()
	if errors.Is(err, durable.ErrGone) && d.files != nil && d.files.Wiped() {
		return ErrWiped
	}
	return err
}

func (d *Device) stopped() error {
	if err := d.failure(); errors.Is(err, durable.ErrGone) {
		return fmt.Errorf("this device has stopped, so that it confirms no mail into files that are gone. If its folder was moved, start it there: %w", err)
	} else if err != nil {
		return err
	}
	return ErrClosed
}

// Status describes the device at this moment.
func (d *Device) Status() (Status, error) {
	status, err := read(d, d.core.Status)
	if err == nil {
		d.Folder().describe(&status)
	}
	return status, err
}

// NetworkChanged makes the device try its connections again at once. The device notices most
// changes by itself. An app should call it on Android, which hides them.
func (d *Device) NetworkChanged() {
	d.host.Do(func() {
		if d.core != nil { // the network may change while the device is being opened
			d.host.NetworkChanged()
			d.core.NetworkChanged()
			wake(d.neighbours.moved)
		}
	})
}

// Proxy is the URL of the proxy that the device connects through, password included, or nothing.
func (d *Device) Proxy() string { return d.proxy }

// ImportRoster offers the device a roster file. It succeeds only if the device then holds
// this very roster.
func (d *Device) ImportRoster(ctx context.Context, data []byte) error {
	data = slices.Clone(data)
	return d.await(ctx, func(done func(error)) { d.core.Import(data, done) })
}

// ExportRoster returns the device's roster as a file, which anyone may see.
func (d *Device) ExportRoster() ([]byte, error) {
	return read(d, func() []byte { return slices.Clone(d.core.Bundle().Bytes()) })
}

// Fingerprint identifies the device's network, for people to compare with their operator's.
func (d *Device) Fingerprint() (string, error) {
	return read(d, func() string { return d.core.Bundle().Fingerprint() })
}

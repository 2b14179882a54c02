package load

import (
	"crypto/rand"
	"fmt"
	"maps"
	"sync"
	"testing"
	"time"

	product "tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/seam"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

// A relay that is tuned under lighter frames than real ones gets figures that users never see.
func TestLightDevicesSendWhatRealOnesDo(t *testing.T) {
	const texts = 5
	real, light := newCensus(), newCensus()

	// Real devices exchange keys once their link is idle, which a slow machine lets happen between the texts.
	n := dt.New(t, 1)
	n.RelayLayer = dt.DropAsks
	n.StartRelays()
	n.AwaitReady()
	open := func(name string) *product.Device {
		d := dt.Must(product.OpenWith(n.Folder(name), product.Options{}, seam.Seams{Layer: watching(real.note)}))
		t.Cleanup(func() { d.Close() })
		return d
	}
	sender := open("device0")
	open("device1")
	for range texts {
		body := make([]byte, textSize)
		rand.Read(body)
		sent := dt.Must(sender.Send(dt.Context(t), "device1", body, ""))
		dt.Must(sender.Wait(dt.Context(t), sent.Pos, product.Delivered))
	}

	other := dt.Start(t, 1)
	c := newCrowd(&network{b: t, bundle: other.Bundle, enroller: other.Enroller, running: 1}, 2, 0)
	c.watch = light.note
	connect(c.devices)
	for i := range int64(texts) {
		c.send(c.devices[0], c.devices[1], message{due: now()})
		for patient := during(dt.Patience); c.delivered.Load() <= i && patient(); {
			time.Sleep(time.Millisecond)
		}
	}

	// A real seal says how long its message waited, which takes a byte or two more on a slow machine.
	alike := func(a, b total) bool { return a.frames == b.frames && a.bytes <= b.bytes && b.bytes <= a.bytes*101/100 }
	if got, want := light.totals(), real.totals(); !maps.EqualFunc(got, want, alike) {
		t.Errorf("light devices sent\n%+v\nand real ones\n%+v", got, want)
	}
}

// A census describes what devices have sent. It leaves out repeats, whose number depends on the machine's speed.
type census struct {
	mu    sync.Mutex
	sizes map[entry]int
}

// An entry is a kind of frame, and the message that it is about, if any.
type entry struct {
	kind string
	id   wire.ID
}

func newCensus() *census { return &census{sizes: make(map[entry]int)} }

func (c *census) note(frame wire.Frame) {
	e, size := entry{kind: fmt.Sprintf("%T", frame)}, len(wire.Append(nil, frame))
	switch f := frame.(type) {
	case *wire.Upload:
		if f.Before != nil || f.Letter.Form == wire.KeyAsk { // an owner was behind, or the link was idle
			return
		}
		e.id = f.Letter.ID
	case *wire.Acknowledge:
		if f.Answer.From == f.Answer.To { // a device marks each start with an answer to itself
			return
		}
		e.id = f.Answer.Ref.ID
	case *wire.Prefer, *wire.Hello:
		size = 0 // they carry what the device has measured, and the history of its store
	case *wire.SlotsRequest:
		own := *f
		own.Addresses = f.Addresses[:1] // it also names the recipient of a text that is written before it leaves
		size = len(wire.Append(nil, &own))
	case *wire.Offer, *wire.Want, *wire.Ask, *wire.Postpone: // a relay was slow
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sizes[e] = size
}

type total struct{ frames, bytes int }

func (c *census) totals() map[string]total {
	c.mu.Lock()
	defer c.mu.Unlock()
	totals := make(map[string]total)
	for entry, size := range c.sizes {
		totals[entry.kind] = total{totals[entry.kind].frames + 1, totals[entry.kind].bytes + size}
	}
	return totals
}

// A watcher stands between a real device and its host, and shows each frame that the device sends.
type watcher struct {
	host.Host
	device host.Machine
	watch  func(wire.Frame)
}

type watchedLink struct {
	host.Link
	by *watcher
}

func watching(watch func(wire.Frame)) host.Layer {
	return func(h host.Host, start func(host.Host) host.Machine) host.Machine {
		w := &watcher{Host: h, watch: watch}
		w.device = start(w)
		return w
	}
}

func (w *watcher) Dial(route host.Route) host.Link    { return watchedLink{w.Host.Dial(route), w} }
func (w *watcher) Opened(l host.Link)                 { w.device.Opened(watchedLink{l, w}) }
func (w *watcher) Received(l host.Link, f wire.Frame) { w.device.Received(watchedLink{l, w}, f) }
func (w *watcher) Closed(l host.Link, err error)      { w.device.Closed(watchedLink{l, w}, err) }

func (l watchedLink) Send(f wire.Frame) {
	l.by.watch(f)
	l.Link.Send(f)
}

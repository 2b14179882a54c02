//go:build unix

package relay

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"tideline.example/driftwood/internal/platform/blobdir"
	"tideline.example/driftwood/internal/platform/kv"
	"tideline.example/driftwood/internal/platform/kv/pebblekv"
	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/trust"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim/world"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

// A wiredCell is three relays with real stores on one loop, whose links are queues in memory.
type wiredCell struct {
	loop   *live.Host
	seats  [3]roster.Relay
	relays map[roster.Key]*Relay
	ready  []*pipe // that have bytes to be read
}

// A pipe is one end of a link. What a relay sends is encoded, and what it receives is decoded.
type pipe struct {
	host.Link
	cell    *wiredCell
	peer    roster.Key
	far     *pipe
	receive func(wire.Frame)
	unread  []byte
}

func (p *pipe) Peer() roster.Key    { return p.peer }
func (p *pipe) Backlog() int        { return 0 }
func (p *pipe) BytesRead() int64    { return 0 }
func (p *pipe) BytesArrived() int64 { return 0 }
func (p *pipe) Binding() [32]byte   { return [32]byte{} }
func (p *pipe) Protocol() int       { return wire.NewestProtocol }
func (p *pipe) Allow(host.Class)    {}
func (p *pipe) Close()              {}

func (p *pipe) Send(f wire.Frame) { p.far.expect(); p.far.unread = wire.Append(p.far.unread, f) }

func (p *pipe) expect() {
	if len(p.unread) == 0 {
		p.cell.ready = append(p.cell.ready, p)
	}
}

// flow hands over frames until none is left.
func (c *wiredCell) flow() {
	for i := 0; i < len(c.ready); i++ {
		p := c.ready[i]
		for data := p.unread; len(data) > 0; {
			size, n := binary.Uvarint(data)
			frame, _ := wire.Decode(bytes.Clone(data[n : n+int(size)]))
			data = data[n+int(size):]
			p.receive(frame)
		}
		p.unread = p.unread[:0]
	}
	c.ready = c.ready[:0]
}

// connect returns the caller's end of a new link to a relay.
func (c *wiredCell) connect(from, to roster.Key) *pipe {
	near, far := &pipe{cell: c, peer: to}, &pipe{cell: c, peer: from}
	near.far, far.far = far, near
	far.receive = func(f wire.Frame) { c.relays[to].Received(far, f) }
	return near
}

type wiredHost struct {
	host.Host
	cell *wiredCell
	key  roster.Key
}

func (h wiredHost) Dial(route host.Route) host.Link {
	p := h.cell.connect(h.key, route.Key)
	p.receive = func(f wire.Frame) { h.cell.relays[h.key].Received(p, f) }
	h.After(0, func() {
		h.cell.relays[route.Key].Opened(p.far)
		h.cell.relays[h.key].Opened(p)
	})
	return p
}

func newWiredCell(b *testing.B, enroller ed25519.PrivateKey) *wiredCell {
	w := world.New(1)
	cells, keys := rostertest.Cells(w, 1)
	bundle := rostertest.New(w, "test").Sign(roster.Roster{Issued: time.Now(), Cells: cells, Enrollers: []roster.Key{roster.KeyOf(enroller)}})
	c := &wiredCell{loop: live.New(live.Config{}), seats: cells[0].Relays, relays: make(map[roster.Key]*Relay)}
	c.loop.Do(func() {
		for _, seat := range c.seats {
			vault := w.Add(seat.Name, seat.Key).Disk
			must(b, trust.Pin(vault, bundle, c.loop.Clock()))
			backend, err := pebblekv.Open(b.TempDir(), pebblekv.Options{})
			must(b, err)
			store := kv.NewPaced(c.loop, backend, kv.Pace{Gap: 8 * time.Millisecond})
			b.Cleanup(func() { c.loop.Close(); store.Close() })
			c.relays[seat.Key], err = New(Config{
				Host: wiredHost{c.loop, c, seat.Key}, Store: store, Files: blobdir.Dir{FS: vfs.Default, Path: b.TempDir()},
				Vault: vault, Key: keys[seat.Key],
			})
			must(b, err)
		}
	})
	c.await(func() bool { return c.relays[c.seats[0].Key].Status().Settled })
	return c
}

func (c *wiredCell) await(holds func() bool) {
	for done := false; ; time.Sleep(time.Millisecond) {
		c.loop.Do(func() {
			c.flow()
			done = holds()
		})
		if done {
			return
		}
	}
}

// A benchDevice does none of a device's work while it is timed: its uploads and acks are made before.
type benchDevice struct {
	identity *card.Identity
	card     *card.Card
	pairs    *proof.Pairs
	lead     *pipe
}

// upload makes a letter with true tags, and the ack for it. No relay checks a signature that has a tag, so neither has a true one.
func (c *wiredCell) upload(from, to *benchDevice, number int) (*wire.Upload, *wire.Acknowledge) {
	route := wire.Route{From: from.card.Name, FromKey: from.card.KeyID(), To: to.card.Name, ToKey: to.card.KeyID()}
	// It is dated ahead, since it is sent later than it is made.
	f := &wire.Upload{Letter: wire.Letter{Form: wire.Boxed, Route: route, Date: wire.DateOf(time.Now().Add(time.Minute)) + wire.Date(number), Seal: make([]byte, 300)}}
	sum := sha256.Sum256(fmt.Append(nil, number))
	f.Letter.ID = wire.ID(sum[:])
	copy(f.Letter.Sig[:], sum[:]) // an entry relay tells a repeat by it
	ack := &wire.Acknowledge{Date: f.Letter.Date, Answer: wire.Answer{
		From: route.From, To: route.To, ToKey: route.ToKey, Ref: wire.Ref{ID: f.Letter.ID}, Serial: wire.Serial(number + 1), Day: wire.DayOf(time.Now()),
	}}
	for seat, owner := range c.seats {
		f.Tags[seat] = from.pairs.With(owner.Key).LetterTag(letter.RefOf(&f.Letter))
		ack.Tags[seat] = to.pairs.With(owner.Key).AnswerTag(&ack.Answer)
	}
	return f, ack
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkCell reports one relay's CPU time for a message, with no sockets or TLS. Senders and
// recipients are drawn by Zipf's law from 2,000 devices. Run it with -benchtime 200000x.
func BenchmarkCell(b *testing.B) {
	const devices, inFlight = 2000, 600
	random := rand.NewChaCha8([32]byte{})
	enroller := rostertest.NewKey(random)
	c := newWiredCell(b, enroller)
	acks, delivered := make(map[wire.ID]*wire.Acknowledge), 0
	all := make([]*benchDevice, devices)
	for i := range all {
		identity, err := card.NewIdentity(fmt.Sprint("device", i), random)
		must(b, err)
		d := &benchDevice{identity: identity, card: card.Issue("test", enroller, identity.Public(), 1), pairs: proof.NewPairs(identity.Key, 4)}
		all[i] = d
		c.loop.Do(func() {
			for rank := range c.seats {
				seat := c.seats[(i+rank)%3]
				p := c.connect(d.card.Key, seat.Key)
				p.receive = func(frame wire.Frame) {
					if f, ok := frame.(*wire.Deliver); ok && acks[f.Letter.ID] != nil {
						delivered++
						p.Send(acks[f.Letter.ID])
						delete(acks, f.Letter.ID)
					}
				}
				c.relays[seat.Key].Opened(p.far)
				p.Send(&wire.Hello{Card: d.card.Bytes(), Greeting: &wire.Greeting{Start: wire.StartID{1}}})
				p.Send(&wire.Prefer{Rank: rank, RetryTimeout: time.Second, Rate: wire.MaxRate})
				if rank == 0 {
					d.lead = p
				}
			}
			c.flow()
		})
	}

	draw := rand.NewZipf(rand.New(random), 1.001, 1, devices-1)
	senders, uploads := make([]*pipe, b.N), make([][]byte, b.N)
	for i := range uploads {
		from := all[draw.Uint64()]
		upload, ack := c.upload(from, all[devices-1-draw.Uint64()], i)
		senders[i], uploads[i], acks[upload.Letter.ID] = from.lead.far, wire.Append(nil, upload), ack
	}

	b.ReportAllocs()
	b.ResetTimer()
	began, sent := cpuTime(), 0
	c.await(func() bool {
		for ; sent < min(b.N, delivered+inFlight); sent++ {
			senders[sent].expect()
			senders[sent].unread, uploads[sent] = append(senders[sent].unread, uploads[sent]...), nil
		}
		return delivered >= b.N
	})
	b.ReportMetric(float64(cpuTime()-began)/1000/3/float64(b.N), "relay-µs/op")
	c.loop.Do(func() {
		for _, r := range c.relays {
			if counters := r.Counters(); counters.Acked != uint64(b.N) {
				b.Errorf("of %d letters: %+v", b.N, counters)
			}
		}
	})
}

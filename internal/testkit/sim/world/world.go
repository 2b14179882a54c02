// Package world is a simulated host.Host: machines, disks and a network that run on one queue of
// events, in virtual time, with every choice drawn from a seed. It knows nothing of the protocol.
package world

import (
	"container/heap"
	"encoding/binary"
	"fmt"
	"hash"
	"hash/crc64"
	"io"
	"math/rand/v2"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
)

// Epoch is the true time at which every world begins.
var Epoch = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// A World is the machines of one run and the time that they share.
type World struct {
	handshakes uint64 // so far, which gives each link a binding of its own

	Steady bool // no disk or job stalls

	*rand.Rand

	// Blocked says whether what one node sends to another vanishes just now.
	Blocked func(from, to *Node) bool
	// DatagramsPassBlocks has that hold only for TCP.
	DatagramsPassBlocks bool
	// Watch sees each frame as a machine hands it to its host.
	Watch func(from, to *Node, f wire.Frame)
	// WatchWrite, if set, has the frames of one instant cross a link together, and sees each such write.
	WatchWrite func(*Write)
	// Distance, if set, is the time that frames take from one node to another, in the place of their Delays and most of the jitter.
	Distance func(from, to *Node) time.Duration
	// WatchDatagram, if set, sees each request to a node as it leaves.
	WatchDatagram func(from, to *Node, datagram []byte)
	// Called sees each dial, fetch and datagram as it begins, with the node that it goes to first, which may be nil.
	Called func(from, to *Node)
	// Handshake, if set, is how long a call from a node keeps the caller behind it waiting.
	Handshake func(from *Node) time.Duration
	// Refusal is what turning a caller away costs, as a share of that.
	Refusal float64
	// Admits stands in for the inner door: it reports whether a caller may stand in the long line. It must be set if Handshake is.
	Admits func(from, to *Node) bool
	// Trace, if set, gets a line for each thing that happens, and with Frames for each frame.
	Trace  io.Writer
	Frames bool

	source  *rand.ChaCha8
	now     time.Duration
	queue   queue
	posted  uint64
	nodes   map[string]*Node
	digest  hash.Hash64
	stopped bool
}

var digestTable = crc64.MakeTable(crc64.ECMA)

// New returns an empty world.
func New(seed uint64) *World {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	source := rand.NewChaCha8(key)
	return &World{
		Rand:    rand.New(source),
		Blocked: func(_, _ *Node) bool { return false },
		Watch:   func(_, _ *Node, _ wire.Frame) {},
		Called:  func(_, _ *Node) {},
		source:  source,
		nodes:   make(map[string]*Node),
		digest:  crc64.New(digestTable),
	}
}

// Read draws bytes from the seed.
func (w *World) Read(p []byte) (int, error) { return w.source.Read(p) }

// Between draws a duration from least to most.
func (w *World) Between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.Int64N(int64(most-least)+1))
}

// OneIn is true once in n times.
func (w *World) OneIn(n int) bool { return w.IntN(n) == 0 }

// latency is mostly up to usual, and now and then far longer.
func (w *World) latency(usual time.Duration) time.Duration {
	if w.OneIn(32) && !w.Steady {
		usual *= 20
	}
	return w.Between(usual/8, usual)
}

// Elapsed is the virtual time since the world began.
func (w *World) Elapsed() time.Duration { return w.now }

// Time is the true time.
func (w *World) Time() time.Time { return Epoch.Add(w.now) }

// Digest sums up every frame so far and when it arrived. Two runs that agree on it were the same.
func (w *World) Digest() uint64 { return w.digest.Sum64() }

// Logf adds a line to the trace.
func (w *World) Logf(format string, args ...any) {
	if w.Trace != nil {
		fmt.Fprintf(w.Trace, "%10.4f  %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

// After calls f, outside any machine, once d has passed.
func (w *World) After(d time.Duration, f func()) { w.post(d, nil, f) }

// Run lets d pass.
func (w *World) Run(d time.Duration) {
	until := w.now + d
	for !w.stopped && len(w.queue) > 0 && w.queue[0].at <= until {
		e := heap.Pop(&w.queue).(*event)
		w.now = e.at
		switch {
		case e.call == nil:
		case e.on == nil:
			e.call()
		default:
			e.on.handle(e)
		}
	}
	if !w.stopped {
		w.now = until
	}
}

// Stop ends the world: nothing more happens in it.
func (w *World) Stop() { w.stopped = true }

type event struct {
	at    time.Duration
	order uint64
	on    *Process // nil for the world's own
	call  func()
}

func (e *event) Stop() { e.call = nil }

func (w *World) post(d time.Duration, on *Process, f func()) *event {
	w.posted++
	e := &event{at: w.now + max(d, 0), order: w.posted, on: on, call: f}
	heap.Push(&w.queue, e)
	return e
}

type queue []*event

func (q queue) Len() int      { return len(q) }
func (q queue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *queue) Push(e any)   { *q = append(*q, e.(*event)) }

func (q queue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].order < q[j].order
}

func (q *queue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

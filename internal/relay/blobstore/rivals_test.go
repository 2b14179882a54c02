package blobstore_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

const milli = time.Millisecond

type link struct {
	kbit int
	trip time.Duration
}

var lte, slow3G, satellite = link{8000, 60 * milli}, link{700, 300 * milli}, link{200, time.Second}

// apart has a sender on some link and a recipient in another cell, with relays that are 28 ms from each other.
func apart(t *testing.T, l link) (n *sim.Network, from, to *sim.Device) {
	n, from, to = sim.Script(t, sim.Config{Cells: 3})
	if from.Home()[0] == to.Home()[0] {
		t.Fatal("they share a cell")
	}
	for _, r := range n.Relays {
		r.Delay = 7 * milli
	}
	sim.Radio(from, l.kbit, l.trip)
	from.Kill()
	from.Start()
	n.AwaitReceived(time.Minute, from.Send(to, 100))
	n.Run(time.Minute)
	return n, from, to
}

func betweenRelays(n *sim.Network, measure func(wire.Frame) int) *int {
	return sim.Tally(n, func(a, b *world.Node, f wire.Frame) int {
		_, from := a.Role.(*sim.Relay)
		if _, to := b.Role.(*sim.Relay); !from || !to {
			return 0
		}
		return measure(f)
	})
}

func chunkBytes(f wire.Frame) int {
	if chunks, ok := f.(*wire.Chunks); ok {
		return len(chunks.Data)
	}
	return 0
}

func timeToSave(n *sim.Network, m *sim.Message) time.Duration {
	began := n.Elapsed()
	for !m.Saved && !m.Delivered && n.Elapsed() < began+2*time.Minute {
		n.Run(5 * milli)
	}
	return n.Elapsed() - began
}

// Every relay waits for a slow sender, and none is a better source than another.
func TestEachRelayIsSentEachChunkOnce(t *testing.T) {
	for _, l := range []link{lte, slow3G, satellite} {
		for _, size := range []int{115_000, 900_000} {
			n, from, to := apart(t, l)
			bytes := betweenRelays(n, chunkBytes)
			frames := betweenRelays(n, func(f wire.Frame) int {
				switch f.(type) {
				case *wire.Chunks, *wire.Fetch:
					return 1
				}
				return 0
			})
			took := timeToSave(n, from.Send(to, size))
			n.Run(5 * time.Second)
			crossings := float64(*bytes) / float64(size)
			t.Logf("%4d kbit/s, %6d bytes: saved after %v; %.1f times between relays, in %d frames", l.kbit, size, took, crossings, *frames)
			if crossings > 5.1 {
				t.Error("chunks came twice")
			}
		}
	}
}

// A lie changes the chunks that a relay sends to another cell, or with false holds them back.
type lie func(n *sim.Network, l host.Link, f *wire.Chunks) (sends bool)

func lies() map[string]lie {
	var next time.Duration
	return map[string]lie{
		"silent":            func(*sim.Network, host.Link, *wire.Chunks) bool { return false },
		"stops halfway":     func(_ *sim.Network, _ host.Link, f *wire.Chunks) bool { return f.First < 400 },
		"only says it has":  func(_ *sim.Network, _ host.Link, f *wire.Chunks) bool { f.Data, f.Have = nil, 879; return true },
		"says it has none":  func(_ *sim.Network, _ host.Link, f *wire.Chunks) bool { f.Data, f.Have = nil, 0; return true },
		"sends false bytes": func(_ *sim.Network, _ host.Link, f *wire.Chunks) bool { f.Next[0]++; return true },
		"trickles": func(n *sim.Network, l host.Link, f *wire.Chunks) bool {
			held := *f
			held.Have, next = min(f.Have, f.First+1), max(next, n.Elapsed())+40*milli
			n.After(next-n.Elapsed(), func() { l.Send(&held) })
			return false
		},
	}
}

// The liar is the entry, and is honest with its cellmates and the sender.
func TestALyingSourceCostsLittleTime(t *testing.T) {
	const size = 900_000
	play := func(t *testing.T, tell lie) time.Duration {
		n, from, to := apart(t, lte)
		liar, lying := from.Home()[0], false
		sim.Meddle(liar, func(l host.Link, f wire.Frame) {
			chunks, ok := f.(*wire.Chunks)
			if !ok || !lying || !slices.ContainsFunc(to.Home(), func(r *sim.Relay) bool { return r.Node.Key == l.Peer() }) || tell(n, l, chunks) {
				l.Send(f)
			}
		})
		for _, other := range from.Home()[1:] {
			other.Pause()
		}
		from.Kill()
		from.Start()
		n.AwaitReceived(time.Minute, from.Send(to, 5000))
		for _, other := range from.Home()[1:] {
			other.Resume()
		}
		n.Run(20 * time.Second)
		lying = true
		return timeToSave(n, from.Send(to, size))
	}
	honest := play(t, func(*sim.Network, host.Link, *wire.Chunks) bool { return true })
	for name, tell := range lies() {
		t.Run(name, func(t *testing.T) {
			lied := false
			took := play(t, func(n *sim.Network, l host.Link, f *wire.Chunks) bool { lied = true; return tell(n, l, f) })
			t.Logf("it took %v, and %v without the lie", took, honest)
			if !lied || took > honest+time.Second {
				t.Error("the liar held it up, or was never asked")
			}
		})
	}
}

// Its bytes need 0.9 s each way, and the two ways overlap. With frames and a window that grew slowly it took 1.9 s and 650 frames.
func TestALongTextCrossesQuickLinksInFewFramesAndRounds(t *testing.T) {
	n, from, to := apart(t, lte)
	sim.Radio(to, lte.kbit, lte.trip)
	to.Kill()
	to.Start()
	n.Run(time.Minute)
	frames := sim.Tally(n, func(a, b *world.Node, _ wire.Frame) int {
		if a == from.Node || b == from.Node || a == to.Node || b == to.Node {
			return 1
		}
		return 0
	})
	n.AwaitReceived(1700*milli, from.Send(to, 900_000))
	if *frames > 400 {
		t.Errorf("the two links carried %d frames", *frames)
	}
}

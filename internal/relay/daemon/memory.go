package daemon

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"time"

	"tideline.example/driftwood/internal/platform/live"
)

const (
	tunePeriod     = time.Second / 2
	leastPercent   = 33
	mostPercent    = 300
	headroomTime   = 16        // seconds of allocation
	mostHeadroom   = 192 << 20 // unless that is less than leastPercent
	fullHeap       = 320 << 20 // beyond which it may grow by only one second's allocation
	quietRate      = 4 << 20   // bytes allocated a second
	leastSlack     = 6 << 20   // that is worth giving back
	handshakeWaste = 80 << 10  // somewhat more than a new link allocates
)

// sizeHeap tunes the collector until the context ends, unless GOGC is set. One fixed setting would
// either waste memory on a relay of idle connections or waste CPU on a busy one. So the heap may
// grow by some seconds' allocation, and what a burst left behind is given back when it ends.
//
// Handshakes earn no room: their links last, and would keep a grown heap full of holes.
func (d *daemon) sizeHeap(ctx context.Context) {
	if os.Getenv("GOGC") != "" || readHeap() == (heap{}) {
		return
	}
	debug.SetGCPercent(leastPercent)
	const aSecond = uint64(time.Second / tunePeriod)
	var last heap
	var rate, tidied, lastHandshakes uint64
	for live.Sleep(ctx, tunePeriod) {
		now, handshakes := readHeap(), uint64(0)
		if in := d.current.Load(); in != nil {
			handshakes = in.host.Stats().Greetings
		}
		allocated := now.allocated - last.allocated
		wasted := min(allocated, (handshakes-min(handshakes, lastHandshakes))*handshakeWaste)
		last, lastHandshakes, rate = now, handshakes, (7*rate+(allocated-wasted)*aSecond)/8
		debug.SetGCPercent(gcPercent(now.live, rate))
		if isWorthTidying(now.held, tidied, allocated*aSecond) {
			debug.FreeOSMemory()
			tidied = readHeap().held
		}
		tidied = min(tidied, now.held)
	}
}

// isWorthTidying leaves the room that the present rate earns, which would only be taken again.
func isWorthTidying(held, tidied, rate uint64) bool {
	return rate < quietRate && held > tidied+max(leastSlack, tidied/4, headroomTime*rate*5/4)
}

func gcPercent(live, rate uint64) int {
	headroom := min(headroomTime*rate, mostHeadroom, max(fullHeap-min(live, fullHeap), rate))
	return int(min(max(100*headroom/max(live, 1), leastPercent), mostPercent))
}

type heap struct{ allocated, live, held uint64 }

// readHeap returns zeros under a version of Go that has withdrawn one of these metrics.
func readHeap() heap {
	samples := []metrics.Sample{
		{Name: "/gc/heap/allocs:bytes"},
		{Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	if slices.ContainsFunc(samples, func(s metrics.Sample) bool { return s.Value.Kind() != metrics.KindUint64 }) {
		return heap{}
	}
	value := func(i int) uint64 { return samples[i].Value.Uint64() }
	return heap{value(0), value(1), value(2) - value(3)}
}

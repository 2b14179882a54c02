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
	headroomTime   = 4                // seconds of allocation
	mailFactor     = 4                // times as long, while mail passes
	mailLasts      = 10 * time.Second // after the last letter
	mostHeadroom   = 192 << 20        // unless that is less than leastPercent
	fullHeap       = 320 << 20        // beyond which it may grow by only one second's allocation
	quietRate      = 4 << 20          // bytes allocated a second
	leastSlack     = 6 << 20          // that is worth giving back
	handshakeWaste = 80 << 10         // somewhat more than a new link allocates
)

// sizeHeap tunes the collector until the context ends, unless GOGC is set. One fixed setting would
// either waste memory on a relay of idle connections or waste CPU on a busy one. So the heap may
// grow by some seconds' allocation, and what a burst left behind is given back when it ends.
//
// Handshakes earn no room: their links last, and would keep a grown heap full of holes. Mail earns the most,
// since its garbage comes too slowly at a fleet's pace to pay for marking all those links.
func (d *daemon) sizeHeap(ctx context.Context) {
	if os.Getenv("GOGC") != "" || readHeap() == (heap{}) {
		return
	}
	debug.SetGCPercent(leastPercent)
	const aSecond = uint64(time.Second / tunePeriod)
	var last heap
	var rate, tidied, lastHandshakes, lastStored uint64
	var mailAt time.Time
	for live.Sleep(ctx, tunePeriod) {
		now, handshakes := readHeap(), uint64(0)
		if in := d.current.Load(); in != nil {
			handshakes = in.host.Stats().Greetings
			in.host.Do(func() {
				if stored := in.relay.Counters().Stored; stored != lastStored {
					lastStored, mailAt = stored, time.Now()
				}
			})
		}
		allocated := now.allocated - last.allocated
		wasted := min(allocated, (handshakes-min(handshakes, lastHandshakes))*handshakeWaste)
		last, lastHandshakes, rate = now, handshakes, (7*rate+(allocated-wasted)*aSecond)/8
		hasMail := time.Since(mailAt) < mailLasts
		debug.SetGCPercent(gcPercent(now.live, rate, hasMail))
		if isWorthTidying(now.held, tidied, allocated*aSecond, hasMail) {
			debug.FreeOSMemory()
			tidied = readHeap().held
		}
		tidied = min(tidied, now.held)
	}
}

// isWorthTidying leaves the room that mail earns, which would only be taken again.
func isWorthTidying(held, tidied, rate uint64, hasMail bool) bool {
	slack := max(leastSlack, tidied/4)
	if hasMail {
		slack = max(slack, mailFactor*headroomTime*rate*5/4)
	}
	return rate < quietRate && held > tidied+slack
}

func gcPercent(live, rate uint64, hasMail bool) int {
	earned := headroomTime * rate
	if hasMail {
		earned *= mailFactor
	}
	headroom := min(earned, mostHeadroom, max(fullHeap-min(live, fullHeap), rate))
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

package bench

import (
	"bytes"
	"compress/flate"
	"context"
	"crypto/rand"
	"encoding/binary"
	"flag"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/protocol/wire/wiretest"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/roster"
)

var floodFor = flag.Duration("flood-for", 3*time.Second, "each flood of BenchmarkStrangers")

const (
	floodRate      = 1_000_000 / 8 // bytes a second
	handshakeBytes = 600           // that a stranger sends
)

// floods are what a stranger can send on one link: every type of frame at its smallest, and the forms
// that cost a relay the most for their size. A new frame that strangers may send needs one of those.
func floods(n *dt.Network) map[string][]wire.Frame {
	// A new link may work harder than an old one, so each carries about a packet.
	packetOf := func(f wire.Frame) []wire.Frame {
		return slices.Repeat([]wire.Frame{f}, max(1200/len(wire.Append(nil, f)), 1))
	}
	all := map[string][]wire.Frame{"handshakes": nil}
	for _, f := range wiretest.Smallest() {
		all[strings.TrimPrefix(fmt.Sprintf("%T", f), "*wire.")] = packetOf(f)
	}

	var forged [][]byte
	for i := range wire.MaxBatch {
		c := card.Issue(n.Bundle.Roster.Network, n.Enroller, dt.Must(card.NewIdentity(fmt.Sprint("n", i), rand.Reader)).Public(), 2)
		c.Serial++
		forged = append(forged, c.Bytes())
	}
	large := make([]byte, wire.MaxFrame-16)
	relay := n.Bundle.Roster.Cells[0].Relays[1].Key
	for name, f := range map[string]wire.Frame{
		"Version, behind":         &wire.Version{Whole: true},
		"Roster, 32 signatures":   &wire.Roster{Data: paddedRoster(n.Bundle, 0)},
		"Roster, packed":          &wire.Roster{Data: paddedRoster(n.Bundle, 4<<10)},
		"Roster, a bomb":          &wire.Roster{Data: paddedRoster(n.Bundle, 660_000)},
		"Roster, a difference":    &wire.Roster{Data: emptyDifference(n.Bundle)},
		"Roster, largest":         &wire.Roster{Data: bytes.Repeat([]byte("x "), roster.MaxSize/2)},
		"PastRoster, packed":      &wire.PastRoster{Data: paddedRoster(n.Bundle, 4<<10)},
		"Hello, forged":           &wire.Hello{Card: forged[0]},
		"Tunnel, forged":          &wire.Tunnel{Card: forged[0], To: relay},
		"Cards, one forged":       &wire.Cards{Cards: forged[:1]},
		"Cards, all forged":       &wire.Cards{Cards: forged},
		"Cards, all empty":        &wire.Cards{Cards: make([][]byte, wire.MaxBatch)},
		"Cards, largest":          &wire.Cards{Cards: append(slices.Clip(forged[1:]), large[:900<<10])},
		"RecordsRequest, probes":  &wire.RecordsRequest{Probe: forged[:wire.MaxProbe]},
		"RecordsRequest, names":   &wire.RecordsRequest{Names: slices.Repeat([]string{"a"}, wire.MaxBatch), WholeCell: true},
		"Desk, largest":           &wire.Desk{Payload: large},
		"KeptStamp, forged":       &wire.KeptStamp{Stamp: wire.Stamp{Number: 1 << 40, Start: wire.StartID{1}, Sig: dt.Must(card.Parse(forged[0])).Sig}},
		"MailboxesRequest, names": &wire.MailboxesRequest{Names: slices.Repeat([]string{"a"}, wire.MaxBatch)},
		"Stage, largest":          &wire.Stage{Blob: wire.Blob{Size: wire.MaxBlob}},
		"Fetch, largest":          &wire.Fetch{Blob: &wire.Blob{Size: wire.MaxBlob}, Until: wire.MaxBlob / wire.ChunkSize},
		"OfferClaim, forged":      &wire.OfferClaim{Card: forged[0], Claim: wire.Claim{Route: wire.Route{To: "amina"}, Blob: wire.Blob{Size: 1}}},
		"Chunks, largest":         &wire.Chunks{Data: large[:wire.MaxRun*wire.ChunkSize]},
		"ClaimManifest, largest":  &wire.ClaimManifest{Items: make([]wire.HandedClaim, wire.MaxBatch)},
		"Lookup, known":           &wire.Lookup{Name: "amina"},
		"Manifest, largest":       &wire.Manifest{Lists: make([]wire.LetterList, wire.MaxBatch)},
	} {
		all[name] = packetOf(f)
	}
	return all
}

// paddedRoster is the public roster with unknown lines, and its signature line as often as may be.
func paddedRoster(b *roster.Bundle, padding int) []byte {
	notes := dt.Must(roster.ReadNotes(b.Bytes()))
	note := notes[len(notes)-1]
	note.Text = append(note.Text, strings.Repeat("x y\n", 1+padding/4)...)
	note.Signatures = slices.Repeat(note.Signatures, 32)
	out := bytes.NewBuffer([]byte{1})
	w := dt.Must(flate.NewWriter(out, flate.BestCompression))
	w.Write(note.Bytes())
	w.Close()
	return out.Bytes()
}

// emptyDifference claims a higher version in a few bytes, and makes its reader rebuild the whole text.
func emptyDifference(b *roster.Bundle) []byte {
	same := b.Difference(b.Base())
	_, n := binary.Uvarint(same[1:])
	return append(binary.AppendUvarint(same[:1:1], b.Rank()+1), same[1+n:]...)
}

// A flood spends the pace on one relay, until ctx ends.
type flood func(ctx context.Context, relay roster.Relay, pace *rate.Limiter)

// repeatedly starts work that sends so many bytes, as often as the pace allows.
func repeatedly(ctx context.Context, pace *rate.Limiter, size int, work func()) {
	var running sync.WaitGroup
	defer running.Wait()
	for sleep := time.Duration(0); ctx.Err() == nil; time.Sleep(min(sleep, *floodFor)) {
		running.Go(work)
		sleep = pace.ReserveN(time.Now(), size).Delay()
	}
}

// onNewLinks sends the frames on one link after another. Dial may be nil.
func onNewLinks(frames []wire.Frame, dial live.DialFunc, overhead int) flood {
	size := handshakeBytes
	for _, f := range frames {
		size += len(wire.Append(nil, f))
	}
	return func(ctx context.Context, relay roster.Relay, pace *rate.Limiter) {
		repeatedly(ctx, pace, size*overhead, func() {
			if conn, err := live.ConnectWith(ctx, dial, nil, host.Route{Key: relay.Key, Addresses: relay.Addresses}); err == nil {
				conn.Send(frames...)
			}
		})
	}
}

// BenchmarkStrangers floods all three relays of a cell, each at 1 Mbit/s, and times texts meanwhile.
func BenchmarkStrangers(b *testing.B) {
	n := dt.Start(b, 1)
	amina, bilal, pos := n.Device("amina"), n.Device("bilal"), uint64(0)
	text := func() time.Duration {
		began := time.Now()
		dt.Must(amina.Send(b.Context(), "bilal", []byte("Road north is open"), ""))
		pos = dt.Next(b, bilal, pos).Pos
		return time.Since(began)
	}
	text()
	all := otherFloods(b, n.Bundle.Roster.Cells[0].Relays[0])
	for name, frames := range floods(n) {
		all[name] = onNewLinks(frames, nil, 1)
	}
	for _, name := range append([]string{"calm"}, slices.Sorted(maps.Keys(all))...) {
		b.Run(name, func(b *testing.B) {
			var running sync.WaitGroup
			defer running.Wait()
			ctx, cancel := context.WithTimeout(b.Context(), *floodFor)
			defer cancel()
			for _, relay := range n.Bundle.Roster.Cells[0].Relays {
				if name != "calm" {
					pace := rate.NewLimiter(floodRate, 2*wire.MaxFrame)
					pace.ReserveN(time.Now(), pace.Burst())
					running.Go(func() { all[name](ctx, relay, pace) })
				}
			}
			var waits []time.Duration
			for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				waits = append(waits, text())
			}
			slices.Sort(waits)
			b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, "p99-ms")
			b.ReportMetric(waits[len(waits)-1].Seconds()*1000, "worst-ms")
		})
	}
}

// liveHeap waits for a collection during which little was allocated, since all of that counts as live.
func liveHeap() int {
	for {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		runtime.GC()
		runtime.GC() // pools hold on for one more
		runtime.ReadMemStats(&after)
		if after.TotalAlloc-before.TotalAlloc < 256<<10 {
			return int(after.HeapAlloc)
		}
	}
}

// Each stranger first wastes its allowance, so that what it sends next has to wait.
func TestStrangersHoldNoMoreThanTheirBound(t *testing.T) {
	const (
		strangers = 60
		bound     = 16 << 20
		slack     = 8 << 20 // both ends of the links, and a frame in each worker's hands
	)
	n := dt.Start(t, 1)
	relay, all := n.Bundle.Roster.Cells[0].Relays[0], floods(n)
	var every []wire.Frame
	for _, frames := range all {
		if len(frames) > 1 {
			every = append(every, frames[0])
		}
	}
	amina := dt.Open(t, n.Folder("amina"), device.Options{})
	before := liveHeap()
	for _, name := range []string{"Roster, largest", "Cards, largest", "Desk, largest"} {
		ctx, cancel := context.WithCancel(dt.Context(t))
		for i := range strangers {
			conn := dt.Must(live.Connect(ctx, nil, host.Route{Key: relay.Key, Addresses: relay.Addresses}))
			conn.Send(slices.Repeat([]wire.Frame{&wire.Roster{Data: []byte("x")}}, 8)...)
			conn.Send(all[name]...)
			conn.Send(every[i%len(every)])
			if i%10 < 9 {
				continue
			}
			if grown := liveHeap() - before; grown > bound+slack {
				t.Fatalf("%s: %d strangers hold %d MiB", name, i+1, grown>>20)
			}
		}
		cancel()
	}
	dt.Must(amina.Send(dt.Context(t), "amina", []byte("still here"), ""))
	dt.Next(t, amina, 0)
}

package load

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"sync"
	"testing"
	"time"

	"tideline.example/driftwood/internal/lab/run/shadow"
	"tideline.example/driftwood/internal/lab/run/shape"
	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/trust"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/daemon"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/roster"
)

// BenchmarkRelayOfAMillion gives one relay of 100 cells what it must hold among a million devices, step by step, and prints
// its memory after each. The last two are a collapse, in which the whole network visits it. It takes about four minutes.
func BenchmarkRelayOfAMillion(b *testing.B) {
	const cells, inCell = 100, 10_000
	n := newNetwork(b, cells, 1)
	r := n.bundle.Roster
	relay := r.Cells[0].Relays[0]
	step := func(name string) {
		used := n.relays[0].Usage()
		fmt.Printf("%-28s %4d MB, %4d at the peak, %3.0f s of CPU\n", name, used.RSS/1e6, used.PeakRSS/1e6, used.CPU.Seconds())
	}
	step("at the start")

	var own, others []string
	for i := 0; len(own) < inCell; i++ {
		if name := fmt.Sprint("device", i); r.Home(name) == 0 {
			own = append(own, name)
		} else if len(others) < 3*inCell {
			others = append(others, name)
		}
	}
	names := append(own, others...)
	keys, cards := make([]ed25519.PrivateKey, len(names)), make([]*card.Card, len(names))
	inParallel(len(names), func(i int) {
		var identity *card.Identity
		identity, cards[i] = n.enrol(names[i])
		keys[i] = identity.Key
	})
	n.publish(cards[:inCell])
	step("with its cell's cards")

	inParallel(3*(cells-1), func(i int) { n.callRoll(relay, r.Cells[1+i/3].Relays[i%3], inCell/3) })
	step("with every device's key")

	hello := func(i int) []wire.Frame {
		return []wire.Frame{trust.VersionOf(n.bundle), &wire.Hello{Card: cards[i].Bytes(), Greeting: &wire.Greeting{Start: wire.StartID{1}}}}
	}
	inParallel(inCell, func(i int) {
		conn := n.connect(keys[i], relay)
		dt.Check(conn.Send(append(hello(i), &wire.Prefer{RetryTimeout: time.Second, Rate: wire.MaxRate})...))
		next[*wire.Welcome](conn)
		go keepAsking(b.Context(), conn, r.Cells[0].Name)
	})
	time.Sleep(20 * time.Second)
	step("with its devices")

	// Each kind of visitor takes all the open files that are left, and stays until the relay closes its connection.
	storm := func(name string, visit func(ctx context.Context, dial live.DialFunc)) {
		ctx, end := context.WithTimeout(b.Context(), 30*time.Second)
		defer end()
		var visiting sync.WaitGroup
		for i := range int(min(live.OpenFileLimit(), 100_000) - inCell - 1000) {
			dial := shape.DialerFrom(netip.AddrFrom4([4]byte{127, 1 + byte(i>>16), byte(i >> 8), byte(i)})).DialContext
			visiting.Go(func() {
				for live.Sleep(ctx, rand.N(5*time.Second)) {
					visit(ctx, dial)
				}
			})
		}
		<-ctx.Done()
		step(name)
		visiting.Wait()
	}
	storm("with guests", func(ctx context.Context, dial live.DialFunc) {
		i := inCell + rand.IntN(len(others))
		if conn, err := live.ConnectWith(ctx, dial, keys[i], routeTo(relay)); err == nil {
			conn.Send(hello(i)...)
			keepAsking(ctx, conn, r.Cells[0].Name)
		}
	})
	storm("with lost handshakes", func(ctx context.Context, dial live.DialFunc) {
		if conn, err := dial(ctx, "tcp", relay.Addresses[0]); err == nil {
			defer conn.Close()
			defer context.AfterFunc(ctx, func() { conn.Close() })()
			conn.Write(shadow.Hello())
			io.Copy(io.Discard, conn)
		}
	})
	b.ReportMetric(float64(n.relays[0].Usage().PeakRSS/1e6), "MB")
	b.ReportMetric(0, "ns/op")
}

// callRoll stands in for a relay that does not run, and asks for the tags of so many new devices. Its link stays open.
func (n *network) callRoll(relay, as roster.Relay, devices int) {
	conn := n.connect(dt.Must(daemon.LoadKey(n.dir+"/"+as.Name)), relay)
	dt.Check(conn.Send(trust.VersionOf(n.bundle)))
	for number := uint64(1); devices > 0; number++ {
		call := &wire.RollQuery{Number: number, Version: n.bundle.Roster.Version}
		for ; devices > 0 && len(call.Askers) < wire.MaxBatch; devices-- {
			public, _, _ := ed25519.GenerateKey(nil)
			call.Askers = append(call.Askers, wire.Asker{Device: roster.Key(public)})
		}
		dt.Check(conn.Send(call))
		if answer := next[*wire.RollAnswer](conn); len(answer.Tags) != len(call.Askers) {
			n.b.Errorf("%s was given %d tags for %d devices", as.Name, len(answer.Tags), len(call.Askers))
		}
	}
}

// keepAsking sends keep-alives until the link or the context ends.
func keepAsking(ctx context.Context, conn *live.Conn, cell string) {
	defer conn.Close()
	ctx, ended := context.WithCancel(ctx)
	go func() {
		defer ended()
		for _, err := conn.Receive(); err == nil; _, err = conn.Receive() {
		}
	}()
	for conn.Send(&wire.FreshnessRequest{Cell: cell}) == nil && live.Sleep(ctx, rand.N(30*time.Second)) {
	}
}

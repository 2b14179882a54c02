package admit_test

import (
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/admit"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/testkit/relaytest"
)

// A stalledDisk is far behind, and answers no Sync until the test does.
type stalledDisk struct {
	host.Store
	syncs []func()
}

func (d *stalledDisk) Sync(done func()) { d.syncs = append(d.syncs, done) }

func (d *stalledDisk) Unsynced() int { return 16 << 20 }

// A device writes its initial for each request of its that is admitted.
type device struct {
	initial  string
	admitted *strings.Builder
}

func (d device) Enter(wire.Frame) { d.admitted.WriteString(d.initial) }
func (device) Tell(wire.Frame)    {}

// A stalledGate has a full window, which its disk does not open.
type stalledGate struct {
	*relaytest.Lone
	disk     *stalledDisk
	gate     *admit.Gate
	admitted strings.Builder
}

func newStalledGate(t *testing.T) *stalledGate {
	g := &stalledGate{Lone: relaytest.New(t)}
	g.disk = &stalledDisk{Store: g.Node.Store}
	g.Node.Store = g.disk
	links := mesh.New(g.Node)
	g.gate = admit.New(g.Node, links)
	g.Machine.Do(func() {
		links.MeetPeers()
		g.gate.FollowRoster()
	})
	g.send("", 64)
	return g
}

// send has a new sender upload some letters.
func (g *stalledGate) send(initial string, letters int) {
	g.Machine.Do(func() {
		sender := g.gate.Join(device{initial, &g.admitted})
		for seq := range letters {
			sender.Upload(&wire.Upload{Letter: wire.Letter{Route: wire.Route{To: "amina"}, Sig: wire.Signature{byte(seq)}}})
		}
	})
	g.World.Run(time.Millisecond)
}

func TestAFewQuietSendersPassAFullWindowInAnOverload(t *testing.T) {
	g := newStalledGate(t)
	g.send("a", 50)
	g.World.Run(time.Second)
	g.send("q", 1)
	if got := g.admitted.String(); got != "aaaaq" {
		t.Errorf("%s passed, and not the busy sender's head start and the quiet one", got)
	}
	for range 100 {
		g.send("r", 1)
	}
	if passed := strings.Count(g.admitted.String(), "r"); passed > 12 {
		t.Errorf("%d of a crowd passed in a tenth of a second", passed)
	}
}

func TestBusySendersGoInOrderAfterABriefStallAndShareAfterALongOne(t *testing.T) {
	// Each sender's first four letters have a head start, and a lone letter a longer one.
	for stall, want := range map[time.Duration]string{
		50 * time.Millisecond:  "qabababab" + "aaaabbbb",
		200 * time.Millisecond: "qabababab" + "abababab",
	} {
		g := newStalledGate(t)
		g.send("a", 8)
		g.send("b", 8)
		g.send("q", 1)
		g.World.Run(stall)
		for ; len(g.disk.syncs) > 0; g.disk.syncs = g.disk.syncs[1:] {
			g.Machine.Do(g.disk.syncs[0])
		}
		if g.admitted.String() != want {
			t.Errorf("after a stall of %v the order was %s, not %s", stall, &g.admitted, want)
		}
	}
}

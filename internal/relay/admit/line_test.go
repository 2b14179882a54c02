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

// A stalledDisk answers no Sync until the test does.
type stalledDisk struct {
	host.Store
	syncs []func()
}

func (d *stalledDisk) Sync(done func()) { d.syncs = append(d.syncs, done) }

// A device writes its initial for each request of its that is admitted.
type device struct {
	initial  string
	admitted *strings.Builder
}

func (d device) Enter(wire.Frame) { d.admitted.WriteString(d.initial) }
func (device) Tell(wire.Frame)    {}

func TestBusySendersGoInOrderAfterABriefStallAndShareAfterALongOne(t *testing.T) {
	// Each sender's first four letters have a head start.
	for stall, want := range map[time.Duration]string{
		50 * time.Millisecond:  "abqababab" + "aaaabbbb",
		200 * time.Millisecond: "abqababab" + "abababab",
	} {
		relay := relaytest.New(t)
		disk := &stalledDisk{Store: relay.Node.Store}
		relay.Node.Store = disk
		links := mesh.New(relay.Node)
		gate := admit.New(relay.Node, links)
		relay.Machine.Do(func() {
			links.MeetPeers()
			gate.FollowRoster()
		})
		var admitted strings.Builder
		send := func(initial string, letters int) {
			relay.Machine.Do(func() {
				sender := gate.Join(device{initial, &admitted})
				for seq := range letters {
					sender.Upload(&wire.Upload{Letter: wire.Letter{Route: wire.Route{To: "amina"}, Sig: wire.Signature{byte(seq)}}})
				}
			})
			relay.World.Run(time.Millisecond)
		}
		send("", 64) // fills the window
		send("a", 8)
		send("b", 8)
		send("q", 1)
		relay.World.Run(stall)
		for ; len(disk.syncs) > 0; disk.syncs = disk.syncs[1:] {
			relay.Machine.Do(disk.syncs[0])
		}
		if admitted.String() != want {
			t.Errorf("after a stall of %v the order was %s, not %s", stall, &admitted, want)
		}
	}
}

package endpoint_test

import (
	"fmt"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay"
	"tideline.example/driftwood/internal/testkit/sim"
)

// Stalls that random seeds have found.

// A recipient that has given a file up asks for it only briefly after each reminder, and never when the sender offers it.
func TestAFileThatShowsAsLostPassesAFullQuota(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2, Devices: 12, Limits: relay.Limits{SenderBytes: sim.PhotoSize}})
	away := n.Devices[slices.IndexFunc(n.Devices, func(d *sim.Device) bool { return d != to && d.Home()[0] == to.Home()[0] })]
	hushed := false // an offer that came while the recipient still asked would bring the file
	for _, r := range from.Home() {
		r.Tap().Speak = func(l host.Link, f wire.Frame) {
			if forward, ok := f.(*wire.Forward); ok && hushed {
				if _, offers := forward.Frame.(*wire.OfferClaim); offers {
					return
				}
			}
			l.Send(f)
		}
	}
	away.Kill()
	to.Kill()
	n.AwaitSaved(minute, from.SendFile(away, 2*sim.PhotoSize))
	photo := from.SendFile(to, sim.PhotoSize)
	n.Run(30 * minute) // its offers are then far apart
	hushed = true
	to.Start()
	n.AwaitReceived(minute, photo)
	to.CutPower()
	for _, node := range append(sim.NodesOf(to.Home()), to.Node) {
		node.Skew = 3 * day // as if it had been off so long
	}
	to.Start()
	n.Await("the file to be given up", 5*minute, func() bool { return to.Attachments(photo)[0].State == report.Lost })
	hushed = false
	sim.AwaitFiles(n, 15*minute, photo)
}

// No desk has published these cards, so only the phone's own cell is shown each.
func TestACardSpreadsAtOnceThoughRelaysAreDown(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	from.Home()[0].Kill()
	to.Home()[0].Kill()
	for i := range 30 {
		late := n.NewDevice(fmt.Sprint("late", i), 1)
		if late.Home()[0] == from.Home()[0] {
			continue
		}
		text := from.Send(late, 100)
		n.Run(5 * second)
		late.Start()
		n.AwaitReceived(20*second, text)
	}
}

func TestTwoCopiesComeToRestOverMailThatNeitherCanTake(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	to.Copy(to.Backup())
	n.Run(minute)
	sim.Thin(from)
	from.Send(to, 900_000)
	n.Run(5 * second)
	from.Destroy()
	n.Run(5 * minute)
	n.AwaitRest()
}

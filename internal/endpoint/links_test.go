package endpoint_test

import (
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/lab/adversary"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

func TestALiarInEveryCellStopsNoMail(t *testing.T) {
	cases := [][]string{adversary.Modes}
	for _, mode := range adversary.Modes {
		cases = append(cases, []string{mode})
	}
	for _, modes := range cases {
		t.Run(strings.Join(modes, "+"), func(t *testing.T) {
			n, _, _ := sim.Script(t, sim.Config{Cells: 3})
			for i, cell := range n.Bundle.Roster.Cells {
				n.Cell(cell.Name)[i].Turn(modes...)
			}
			for round := range 4 {
				if round == 2 {
					n.Renew()
					n.Publish()
				}
				var messages []*sim.Message
				for i, d := range n.Devices {
					messages = append(messages, d.Send(n.Devices[(i+1+round)%6], 100), d.Send(n.Devices[(i+1)%6], 6000))
				}
				n.AwaitReceived(sim.Soon, messages...)
			}
			n.Settle()
		})
	}
}

// A relay that answers just in time teaches the device to wait ever longer.
func TestASlowRelayDoesNotKeepTheLead(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	liar := from.Home()[0]
	liar.Turn("slow")
	only := n.Confine(from, liar)
	talk := func(count int) {
		for range count {
			n.AwaitSaved(2*minute, from.Send(to, 4000))
		}
	}
	talk(10)
	only.Heal()
	n.Await("the other relays", minute, func() bool { return len(from.Status().Connected) == 3 })
	began := n.Elapsed()
	talk(30)
	if n.Elapsed()-began > minute {
		t.Errorf("30 messages in a row took %v", n.Elapsed()-began)
	}
}

// countBytes adds up the bytes of the frames that a device sends and is sent, from now on.
func countBytes(n *sim.Network, d *sim.Device) *int {
	bytes, watch := new(int), n.Watch
	n.Watch = func(from, to *world.Node, f wire.Frame) {
		watch(from, to, f)
		if from == d.Node || to == d.Node {
			*bytes += len(wire.Append(nil, f))
		}
	}
	return bytes
}

// Rule 15.
func TestALargeBodyOnAThinLinkHoldsUpNothingAndResumes(t *testing.T) {
	const size = 600_000
	for _, end := range []string{"sender", "recipient"} {
		t.Run(end, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			d, other := from, sim.Bystander(n, from, to)
			if end == "recipient" {
				d = to
			}
			sim.Thin(d)
			n.Run(minute)
			bytes := countBytes(n, d)
			large := from.Send(to, size)
			n.Run(30 * second)
			n.AwaitReceived(sim.Soon, d.Send(other, 100), other.Send(d, 100))
			n.Burn(d.Home()[0])
			n.Publish()
			sim.AwaitRoster(n, sim.Soon, d)
			n.Run(30 * second)
			d.CutPower()
			d.Start()
			n.AwaitReceived(3*minute, large)
			if *bytes > size*5/4 {
				t.Errorf("%d bytes took %d on the link", size, *bytes)
			}
		})
	}
}

func TestTheLargestBodyArrives(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	n.AwaitReceived(minute, from.Send(to, 8<<20), from.Send(to, 16))
}

// Rule 14: a second offer is refs, not bodies.
func TestSavedMailIsNotUploadedAgain(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.Confine(to)
	n.AwaitSaved(minute, from.Send(to, 200_000))
	bytes := countBytes(n, from)
	n.Burn(to.Home()[0])
	n.Publish()
	n.Run(minute)
	from.Kill()
	from.Start()
	n.Run(minute)
	if *bytes > 20_000 {
		t.Errorf("a burn and a restart cost the sender %d bytes", *bytes)
	}
}

func TestAnIdleDeviceCostsLittle(t *testing.T) {
	n, d, _ := sim.Script(t, sim.Config{Cells: 3, Devices: 1})
	sim.Thin(d)
	bytes := countBytes(n, d)
	n.Run(90 * minute)
	if *bytes > 40_000 || d.Status().CutOff {
		t.Errorf("90 idle minutes took %d bytes of frames, and end in %+v", *bytes, d.Status())
	}
}

func TestALongOutageDoesNotDelayTheRoster(t *testing.T) {
	n, d, to := sim.Script(t, sim.Config{Cells: 2})
	away := n.Confine(d)
	m := d.Send(to, 100)
	n.Run(2 * time.Hour)
	n.Burn(d.Home()[0])
	n.Publish()
	n.Run(n.Between(0, minute))
	away.Heal()
	sim.AwaitRoster(n, minute, d)
	n.AwaitReceived(minute, m)
}

// A carrier that forgets a flow, or a change of address, leaves both ends believing in it.
func TestLinksThatDieSilentlyAreReplacedInTimeForABurn(t *testing.T) {
	for wait := time.Duration(0); wait < 30*second; wait += 4 * second {
		n, d, other := sim.Script(t, sim.Config{Cells: 3})
		n.Run(minute + wait)
		d.ForgetFlows()
		n.Burn(d.Home()[0])
		n.Publish()
		m := other.Send(d, 100)
		sim.AwaitRoster(n, minute, d)
		n.AwaitReceived(minute, m)
	}
}

// Rule 15 lets texts pass a photo. They must not hold it up for good.
func TestAStreamOfTextsThatFillsALinkStarvesNoLargerMessage(t *testing.T) {
	n, hub, to := sim.Script(t, sim.Config{Cells: 1, Devices: 20})
	hub.Delay, hub.Rate = 50*time.Millisecond, 12_000
	var stream func()
	stream = func() {
		n.After(25*time.Millisecond, stream)
		hub.Send(n.Devices[2+n.IntN(len(n.Devices)-2)], 400)
	}
	stream()
	n.Run(10 * second)
	n.AwaitReceived(20*second, hub.Send(to, 12_000))
}

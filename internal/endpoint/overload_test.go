package endpoint_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// onDial reports devices' handshakes. A sweep's counts even if it is given up, which shows only
// as a look at the route.
func onDial(n *sim.Network, dialled func()) {
	isSweep := func(from, to *world.Node) bool {
		d, isDevice := from.Role.(*sim.Device)
		r, isRelay := to.Role.(*sim.Relay)
		return isDevice && isRelay && !slices.Contains(d.Home(), r)
	}
	sim.Tally(n, func(from, to *world.Node, f wire.Frame) int {
		if hello, ok := f.(*wire.Hello); ok && len(hello.Card) > 0 && !isSweep(from, to) {
			dialled()
		}
		return 0
	})
	lastTried := make(map[[2]*world.Node]time.Duration)
	n.Block(func(from, to *world.Node) bool {
		if route := [2]*world.Node{from, to}; isSweep(from, to) {
			if n.Elapsed()-lastTried[route] > 40*second {
				dialled()
			}
			lastTried[route] = n.Elapsed()
		}
		return false
	})
}

// delayProofs slows all relays alike. A freshness proof meets the delay six times, and a quarter more by chance.
func delayProofs(n *sim.Network, by time.Duration) {
	for _, r := range n.Relays {
		r.Delay = time.Millisecond + by*2/15
	}
}

// Rule 6: late freshness proofs must not start so many questions and sweeps that the freshness proofs come later still.
// All relays share one queue of work, at the costs of 4,000 devices each, and half their time
// goes to mail.
func TestAnOverloadedFleetRecovers(t *testing.T) {
	const (
		devices   = 100
		handshake = 2500 * time.Millisecond / devices
		proofCost = 1500 * time.Millisecond / devices
	)
	n, _, _ := sim.Script(t, sim.Config{Cells: 20, Devices: devices})
	n.Run(minute)
	waiting, dials := 8*second, 0
	onDial(n, func() { waiting, dials = waiting+handshake, dials+1 })
	sim.Tally(n, func(_, _ *world.Node, f wire.Frame) int {
		switch f.(type) {
		case *wire.FreshnessRequest, *wire.RollRequest:
			waiting += proofCost
		}
		return 0
	})
	n.Await("the overload to pass", minute, func() bool {
		waiting = max(waiting-sim.LookEvery/2, 0)
		delayProofs(n, waiting)
		return waiting == 0
	})
	n.Run(minute)
	if dials > devices {
		t.Errorf("%d devices dialled %d times", devices, dials)
	}
}

// P3, and rule 6: when every device sweeps at once, the relays turn most away, and each that gets
// in stops sweeping. A handshake is priced at 2.5 ms for each device that one here stands for.
func TestAFleetComesBackFromABlackout(t *testing.T) {
	const cells, devices, handshake = 8, 160, 2500 * time.Microsecond
	for _, c := range []struct {
		perCell   int
		connected time.Duration
	}{{2000, 20 * second}, {12_500, 2 * minute}} {
		n, from, to := sim.Script(t, sim.Config{Cells: cells, Devices: devices})
		n.Handshake = func(from *world.Node) time.Duration {
			if _, isDevice := from.Role.(*sim.Device); isDevice {
				return handshake * time.Duration(c.perCell) * cells / devices
			}
			return handshake
		}
		n.Block(func(_, to *world.Node) bool { return to == n.Mirror || to == n.Recovery })
		blackout := n.Block(func(from, _ *world.Node) bool { _, isDevice := from.Role.(*sim.Device); return isDevice })
		n.Run(2 * minute)
		m := from.Send(to, 100)
		n.Burn(to.Home()[0])
		n.Publish()
		n.Run(10 * second)
		blackout.Heal()
		end := n.Elapsed() + c.connected
		sim.AwaitRoster(n, min(minute, c.connected), n.Devices...)
		n.Await("every device to be home", end-n.Elapsed(), func() bool {
			return m.Delivered && !slices.ContainsFunc(n.Devices, func(d *sim.Device) bool {
				status := d.Status()
				return status.CutOff || slices.ContainsFunc(d.Home(), func(r *sim.Relay) bool { return !slices.Contains(status.Connected, r.Name) })
			})
		})
	}
}

func TestFreshnessProofsThatStayLateStartNoRush(t *testing.T) {
	n, _, _ := sim.Script(t, sim.Config{Cells: 20})
	for by := second; by <= 14*second; by += second {
		delayProofs(n, by)
		n.Run(minute)
	}
	dials := 0
	onDial(n, func() { dials++ })
	n.Never("a device called itself cut off", 5*minute, func() bool {
		return slices.ContainsFunc(n.Devices, func(d *sim.Device) bool { return d.Status().CutOff })
	})
	if dials > 5*len(n.Devices) {
		t.Errorf("%d devices dialled %d times in five minutes", len(n.Devices), dials)
	}
}

// P3: lingering leaves time for the last relay of many, whenever the roster is published.
func TestASweepStillFindsOneRelayAmongMany(t *testing.T) {
	for _, wait := range []time.Duration{0, 5 * second, 15 * second, 25 * second, 50 * second} {
		n, d, _ := sim.Script(t, sim.Config{Cells: 20, Devices: 40})
		captured := d.Home()
		victims := slices.DeleteFunc(slices.Clone(n.Devices), func(other *sim.Device) bool { return other.Home()[0] != captured[0] })
		honest := n.Relays[slices.IndexFunc(n.Relays, func(r *sim.Relay) bool { return !slices.Contains(captured, r) })]
		n.Run(minute)
		for _, r := range captured {
			r.Turn("freeze")
		}
		for _, victim := range victims {
			n.Confine(victim, append(sim.Parties(captured), honest)...)
		}
		n.Run(wait)
		n.ReplaceCell(captured[0].Cell)
		n.Publish()
		sim.AwaitRoster(n, 45*second, victims...)
	}
}

func TestALargeCellDialsAReplacementSlowlyUnlessItNeedsIt(t *testing.T) {
	n, d, _ := sim.Script(t, sim.Config{Cells: 1, Devices: 40})
	home := d.Home()
	sim.Meddle(home[1], func(l host.Link, f wire.Frame) {
		if version, ok := f.(*wire.Version); ok {
			version.Crowd = 1 << 60
		}
		l.Send(f)
	})
	linkedTo := func(r *sim.Relay) (count int) {
		for _, d := range n.Devices {
			if slices.Contains(d.Status().Connected, r.Name) {
				count++
			}
		}
		return count
	}
	burn := func() *sim.Relay {
		n.Burn(d.Home()[0])
		n.Publish()
		n.Run(5 * second)
		if linkedTo(d.Home()[0]) > len(n.Devices)/2 {
			t.Errorf("%d devices came within 5 s", linkedTo(d.Home()[0]))
		}
		return d.Home()[0]
	}
	fresh := burn()
	n.Await("all to come in the end", 40*second, func() bool { return linkedTo(fresh) == len(n.Devices) })
	sim.AwaitSettled(n)
	fresh = burn()
	home[2].Kill()
	n.Await("all to come at once", 2*second, func() bool { return linkedTo(fresh) == len(n.Devices) })
}

func TestRoutineFreshnessProofsRideWithMailOrGoAloneSoon(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 3, Devices: 30})
	askAsRelease4(n.Devices...)
	n.Run(2 * minute)
	var untimed, ridden int
	lastRequest := make(map[[2]*world.Node]time.Duration)
	sim.Tally(n, func(a, b *world.Node, f wire.Frame) int {
		if forward, ok := f.(*wire.Forward); ok {
			if request, ok := forward.Frame.(*wire.FreshnessRequest); !ok {
				if lastRequest[[2]*world.Node{a, b}] == n.Elapsed() {
					ridden++
				}
			} else if request.All {
				t.Error("a keep-alive had to be repeated")
			} else if request.Untimed {
				untimed++
				lastRequest[[2]*world.Node{a, b}] = n.Elapsed()
			}
		}
		return 0
	})
	n.Run(2 * minute)
	if untimed == 0 {
		t.Fatal("every keep-alive was timed")
	}
	for range 1000 {
		from.Send(to, 100)
		n.Run(200 * time.Millisecond)
	}
	if ridden == 0 {
		t.Errorf("none of %d requests went with the mail", untimed)
	}
}

// P3: a device that had to sweep for a roster does not then sit on it.
func TestARosterFromASweepIsPassedOnAtOnce(t *testing.T) {
	n, finder, _ := sim.Script(t, sim.Config{Cells: 20, Devices: 40})
	liar, dead, honest := finder.Home()[0], finder.Home()[1], finder.Home()[2]
	far := n.Relays[slices.IndexFunc(n.Relays, func(r *sim.Relay) bool { return r.Cell != honest.Cell })]
	liar.Turn("freeze")
	n.Confine(dead)
	n.Confine(honest, finder)
	cut := n.Confine(finder, liar, honest)
	n.Run(minute)
	n.Burn(liar)
	n.Publish()
	n.Run(minute)
	cut.Heal()
	n.Confine(finder, liar, honest, far)
	sim.AwaitRoster(n, minute, finder)
	n.Await("the home relay to have it", 2*second, func() bool { return honest.Status().Version == n.Bundle.Roster.Version })
}

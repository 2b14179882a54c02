package relay_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// A bottleneck is what keeps a cell from getting through a flood.
type bottleneck struct {
	slowCores bool
	latency   time.Duration // of the disks
	backlog   int           // bytes by which they claim to be behind
}

// overload keeps letters waiting at every relay of one cell, until the function that it returns is called.
func overload(n *sim.Network, cause bottleneck, senders []*sim.Device, to *sim.Device) (end func()) {
	for _, r := range n.Relays {
		r.Disk.Latency, r.Disk.Backlog = cause.latency, cause.backlog
	}
	flooding := true
	var flood func()
	flood = func() {
		if flooding {
			for _, d := range senders {
				sim.SendSome(d, to, 20, 3000)
			}
			n.After(second, flood)
		}
	}
	flood()
	n.Run(3 * second)
	return func() {
		flooding = false
		for _, r := range n.Relays {
			r.Disk.Latency, r.Disk.Backlog = time.Millisecond, 0
		}
	}
}

const (
	filmSize   = 14 << 20
	watched    = 4                   // seconds
	mostPassed = (watched + 5) << 20 // the ration of that time, and five seconds of debt
	crowd      = 27
)

// A screening is what became of a film in the first seconds of an overload.
type screening struct {
	moved, waits int
	byRelay      map[*world.Node]int
	finish       func() (moved int) // ends the overload, and waits for the film
}

// screen has one end move a film through an overloaded cell.
func screen(t *testing.T, cause bottleneck, end string, devices int) screening {
	n, from, to := sim.Script(t, sim.Config{Cells: 1, Devices: devices})
	if cause.slowCores {
		slowDown(n, n.Relays, from, to) // so only the ration can hold their chunks back
	}
	var others []*sim.Device
	for _, d := range n.Devices {
		if d != from && d != to {
			others = append(others, d)
		}
	}
	to.Kill()
	var film *sim.Message
	if end == "recipient" {
		film = from.SendFile(to, filmSize)
		n.AwaitSaved(5*minute, film)
	}
	calm := overload(n, cause, others[1:], others[0])
	device := map[string]*sim.Device{"sender": from, "recipient": to}[end]
	moved := sim.ChunkBytes(n, device)
	byRelay := make(map[*world.Node]int)
	waits := sim.Tally(n, func(a, b *world.Node, f wire.Frame) int {
		var wait time.Duration
		switch f := f.(type) {
		case *wire.Staged:
			wait = f.Wait
		case *wire.Chunks:
			switch device.Node {
			case a:
				byRelay[b] += len(f.Data)
			case b:
				byRelay[a] += len(f.Data)
			}
			wait = f.Wait
		}
		return int(min(wait, 1))
	})
	if end == "sender" {
		film = from.SendFile(to, filmSize)
	}
	to.Start()
	n.Run(watched * second)
	return screening{*moved, *waits, byRelay, func() int {
		calm()
		sim.AwaitFiles(n, minute, film)
		return *moved
	}}
}

func (s screening) expectRationed(t *testing.T) {
	if s.moved == 0 || s.waits == 0 {
		t.Errorf("%d bytes passed, and %d answers named a wait", s.moved, s.waits)
	}
	for r, bytes := range s.byRelay {
		if bytes > mostPassed {
			t.Errorf("%s passed %d bytes in %d s", r, bytes, watched)
		}
	}
}

func TestAnOverloadedCellRationsChunksAndSaysWhenToReturn(t *testing.T) {
	sim.EachEnd(t, func(t *testing.T, end string) {
		s := screen(t, bottleneck{latency: 300 * time.Millisecond, backlog: 9 << 20}, end, crowd)
		s.expectRationed(t)
		if moved := s.finish(); moved > filmSize*11/10 {
			t.Errorf("%d bytes crossed the link", moved)
		}
	})
}

// With slow cores, nothing tells a relay of the overload but the requests that wait there. Which relays have any is
// a matter of chance, so each of these tests tries several crowds.
var busyCores = bottleneck{slowCores: true, latency: time.Millisecond}

func TestRequestsThatWaitAreEnoughForARelayToRationChunks(t *testing.T) {
	for more := range 8 {
		if screen(t, busyCores, "sender", crowd+more).waits > 0 {
			return
		}
	}
	t.Error("no answer named a wait")
}

func TestEveryRelayOfATrulyOverloadedCellRationsChunks(t *testing.T) {
	for more := 0; more < 8 && !t.Failed(); more++ {
		screen(t, busyCores, "recipient", crowd+more).expectRationed(t)
	}
}

func TestAFalseReportOfOverloadRationsNothingAtAnIdleRelay(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	liar := n.Relays[0]
	liar.Kill()
	for _, r := range n.Relays[1:] {
		link := sim.DialAs(n, liar.Node.Key, r)
		for i := range time.Duration(100) {
			n.After(i*second/5, func() { link.Link.Send(&wire.SlowDown{Wait: wire.MaxSlowDown}) })
		}
	}
	waits := sim.Tally(n, func(_, _ *world.Node, f wire.Frame) int {
		if staged, ok := f.(*wire.Staged); ok {
			return int(min(staged.Wait, 1))
		}
		return 0
	})
	n.Run(second)
	sim.AwaitFiles(n, sim.Soon, from.SendFile(to, 4<<20))
	if *waits > 0 {
		t.Errorf("%d answers named a wait", *waits)
	}
}

func TestOneRelayThatSaysItIsOverloadedHoldsUpNoPhoto(t *testing.T) {
	sim.EachEnd(t, func(t *testing.T, end string) {
		for seat := range 3 {
			n, from, to, slow := sim.StartOnRadio(t, sim.Config{Cells: 2}, end)
			sim.Meddle(slow.Home()[seat], func(l host.Link, f wire.Frame) {
				switch f := f.(type) {
				case *wire.Staged:
					f.Wait = wire.MaxSlowDown
				case *wire.Chunks:
					f.Wait = wire.MaxSlowDown
				}
				l.Send(f)
			})
			n.Run(10 * second)
			sim.AwaitFiles(n, 13*second, from.SendFile(to, sim.PhotoSize))
		}
	})
}

func TestAnUploadLeavesTheOneRelayThatRationsBeforeItIsRefused(t *testing.T) {
	const size = 14 << 20
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	to.Kill()
	sim.Tally(n, func(_, b *world.Node, f wire.Frame) int {
		for _, r := range n.Relays {
			if stage, ok := f.(*wire.Stage); ok && stage.Handle == 1 && r.Node == b { // the first entry
				r.Disk.Backlog = 9 << 20
			}
		}
		return 0
	})
	var longest time.Duration
	refusals := sim.Tally(n, func(_, _ *world.Node, f wire.Frame) int {
		staged, ok := f.(*wire.Staged)
		if !ok || staged.Handle != 1 {
			return 0
		}
		longest = max(longest, staged.Wait)
		return min(int(staged.Refused), 1)
	})
	n.AwaitSaved(minute, from.SendFile(to, size))
	if longest == 0 || *refusals > 0 {
		t.Errorf("the entry asked for a wait of %v, and refused chunks %d times", longest, *refusals)
	}
}

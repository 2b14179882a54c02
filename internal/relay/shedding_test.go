package relay_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// overload keeps letters waiting at every relay of one cell, until the function that it returns is called.
func overload(n *sim.Network, senders []*sim.Device, to *sim.Device) (end func()) {
	for _, r := range n.Relays {
		r.Disk.Latency, r.Disk.Backlog = 300*time.Millisecond, 9<<20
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

func TestAnOverloadedCellRationsChunksAndSaysWhenToReturn(t *testing.T) {
	const size, seconds, debt, ration = 14 << 20, 4, 5, 1 << 20
	sim.EachEnd(t, func(t *testing.T, end string) {
		n, from, to := sim.Script(t, sim.Config{Cells: 1, Devices: 27}) // enough that no relay is ever left without a queue
		var others []*sim.Device
		for _, d := range n.Devices {
			if d != from && d != to {
				others = append(others, d)
			}
		}
		to.Kill()
		var film *sim.Message
		if end == "recipient" {
			film = from.SendFile(to, size)
			n.AwaitSaved(5*minute, film)
		}
		calm := overload(n, others[1:], others[0])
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
			film = from.SendFile(to, size)
		}
		to.Start()
		n.Run(seconds * second)
		if *moved == 0 || *waits == 0 {
			t.Errorf("%d bytes passed, and %d answers named a wait", *moved, *waits)
		}
		for r, bytes := range byRelay {
			if bytes > (seconds+debt)*ration {
				t.Errorf("%s passed %d bytes in %d s", r, bytes, seconds)
			}
		}
		calm()
		sim.AwaitFiles(n, minute, film)
		if *moved > size*11/10 {
			t.Errorf("%d bytes crossed the link", *moved)
		}
	})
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

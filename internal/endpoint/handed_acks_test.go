package endpoint_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// retireHome destroys each relay of a device's cell as soon as it is called safe to destroy.
func retireHome(n *sim.Network, d *sim.Device) {
	old := d.Home()
	n.RetireCell(old[0].Cell)
	n.Publish()
	n.Await("the old owners to hand over", 5*minute, func() bool {
		survey, left := n.Survey(), 0
		for _, r := range old {
			if !r.Destroyed && survey.Relay(r.Name).SafeToDestroy {
				r.Destroy()
			}
			if !r.Destroyed {
				left++
			}
		}
		return left == 0
	})
}

func TestTrimmedAcksFollowTheMailbox(t *testing.T) {
	for name, change := range map[string]func(*sim.Network, *sim.Device){
		"retired":     retireHome,
		"replaced":    sim.ReplaceHome,
		"three burns": func(n *sim.Network, d *sim.Device) { burnOwners(n, d, 1); burnRest(n, d) },
	} {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 3})
			to.Kill()
			texts := shortSends(n, from, to, 3)
			backup := sim.BackUpAndRestart(from)
			takeWhileAway(n, from, to, append(texts, shortSends(n, from, to, 80)...)...)
			change(n, to)
			next := replace(n, to)
			from.Restore(backup)
			n.Settle()
			sim.WantInbox(t, next)
		})
	}
}

func burnRest(n *sim.Network, d *sim.Device) {
	for _, r := range d.Home()[1:] {
		n.Run(sim.Soon)
		n.Burn(r)
		r.Destroy()
		n.Publish()
		sim.AwaitSettled(n)
	}
}

func TestARetiredCellIsNotDestroyedWithTheAcksOfFiles(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 3})
	to.Kill()
	var files []*sim.Message
	for range 600 {
		files = append(files, from.SendFile(to, 100))
	}
	takeWhileAway(n, from, to, files...)
	retireHome(n, to)
	next := replace(n, to)
	n.Settle()
	sim.WantInbox(t, next)
}

// One owner says that it has trimmed a segment whose letter still waits, and its sender then asks about that.
func TestOneRelaysWordForATrimmedAckKeepsNoTextFromAReplacement(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	var segment wire.SegmentID
	sim.Tally(n, func(_, _ *world.Node, f wire.Frame) int {
		if upload, ok := f.(*wire.OldUpload); ok {
			segment = upload.Segment
		}
		return 0
	})
	to.Kill()
	text := from.Send(to, 100)
	n.AwaitSaved(minute, text)
	from.Kill()
	next := replace(n, to)
	forged := wire.KeptLetterAck{Ack: wire.Ack{Segment: segment, Acked: 1}, From: from.Key, To: to.Card.Name, ToKey: to.Card.KeyID(), At: n.Time().Add(-time.Minute)}
	handed := 0
	sim.Meddle(to.Home()[0], func(l host.Link, f wire.Frame) {
		l.Send(f)
		if _, toMate := f.(*wire.Finished); toMate {
			l.Send(&wire.KeptClaimAcks{Letters: []wire.KeptLetterAck{forged, forged}})
			handed++
		}
	})
	n.Run(minute)
	for _, r := range to.Home() {
		if r.Disk.Table()[string(node.KeptAckTable)+string(segment[:])] != nil {
			t.Errorf("%s keeps the ack", r)
		}
	}
	from.Start()
	n.AwaitReceived(2*minute, text)
	sim.WantInbox(t, next, text)
	if handed < 2 {
		t.Errorf("the ack was handed on %d times", handed)
	}
}

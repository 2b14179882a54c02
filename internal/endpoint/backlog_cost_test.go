package endpoint_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// With -v these tests print their figures.

type fieldLink struct {
	trip time.Duration
	kbit int
}

// time is that of a connection, and of so many bytes.
func (l fieldLink) time(bytes int) time.Duration {
	return 3*l.trip + time.Duration(1750+bytes)*8*time.Millisecond/time.Duration(l.kbit)
}

func onFieldLinks(t *testing.T, test func(t *testing.T, l fieldLink)) {
	const milli = time.Millisecond
	for _, l := range []fieldLink{{60 * milli, 8000}, {300 * milli, 700}, {700 * milli, 100}, {2000 * milli, 30}} {
		t.Run(fmt.Sprint(l.kbit, "kbit"), func(t *testing.T) {
			t.Parallel()
			test(t, l)
		})
	}
}

// timeReturn starts a device behind a link, and requires something to be done within a limit. It counts the frames by type.
func timeReturn(t *testing.T, d *sim.Device, l fieldLink, limit time.Duration, done func() bool) map[string]int {
	n, frames := d.Net, make(map[string]int)
	watch, began := n.Watch, n.Elapsed()
	n.Watch = func(from, to *world.Node, f wire.Frame) {
		if from == d.Node {
			frames[fmt.Sprintf("up %T", f)]++
		} else if to == d.Node {
			frames[fmt.Sprintf("down %T", f)]++
		}
		watch(from, to, f)
	}
	sim.Radio(d, l.kbit, l.trip)
	d.Start()
	n.Await("the backlog", 10*minute, done)
	took := n.Elapsed() - began
	t.Logf("%v of %v: %v", took, limit, frames)
	if took > limit {
		t.Fail()
	}
	return frames
}

func TestABacklogEachWayCrossesTheLinkOnce(t *testing.T) {
	onFieldLinks(t, func(t *testing.T, l fieldLink) {
		n, phone, desk := sim.Script(t, sim.Config{Cells: 3})
		acquainted(n, phone, desk)
		acquainted(n, desk, phone)
		phone.Kill()
		cut := n.Confine(phone)
		phone.Start()
		in, out := sim.SendSome(desk, phone, 200, 120), sim.SendSome(phone, desk, 200, 120)
		n.AwaitSaved(minute, in...)
		n.Run(10 * second)
		phone.Kill()
		cut.Heal()
		// A letter, a receipt and an ack take 700 bytes here, where each frame has a packet to itself. The window takes some trips to grow.
		limit := l.time(200*700) + 8*l.trip + second/2
		frames := timeReturn(t, phone, l, limit, func() bool { return in[199].Received && out[199].Received })
		if up := frames["up *wire.Upload"]; up > 210 {
			t.Errorf("%d letters went up", up)
		}
	})
}

func TestAReturningSenderSoonLearnsOfManyDeliveries(t *testing.T) {
	onFieldLinks(t, func(t *testing.T, l fieldLink) {
		n, from, to := sim.Script(t, sim.Config{Cells: 3})
		acquainted(n, from, to)
		to.Kill()
		for _, c := range []struct{ taken, trips int }{{2000, 2}, {700, 8}} {
			taken, trips := c.taken, c.trips
			texts := sim.SendSome(from, to, 2000, 120)
			n.AwaitSaved(10*minute, texts...)
			from.Kill()
			to.Start()
			for !texts[taken-1].Received {
				n.Run(time.Millisecond)
			}
			n.Run(30 * time.Millisecond)
			to.Kill()
			timeReturn(t, from, l, l.time(trips*2000)+time.Duration(trips)*l.trip+second/2, func() bool {
				return !slices.ContainsFunc(texts[:taken], func(m *sim.Message) bool { return !m.Delivered })
			})
		}
	})
}

func TestATextThatWasOnADeadLinkIsSentAndNotOfferedOnTheNext(t *testing.T) {
	onFieldLinks(t, func(t *testing.T, l fieldLink) {
		n, phone, desk := sim.Script(t, sim.Config{Cells: 3})
		acquainted(n, phone, desk)
		phone.Kill()
		sim.Radio(phone, l.kbit, l.trip)
		phone.Start()
		n.Run(2 * minute)
		cut := n.Confine(phone)
		text := phone.Send(desk, 120)
		n.Run(minute)
		offers := sim.Tally(n, func(from, _ *world.Node, f wire.Frame) int {
			if _, isOffer := f.(*wire.Offer); isOffer && from == phone.Node && !text.Received {
				return 1
			}
			return 0
		})
		cut.Heal()
		n.AwaitReceived(minute, text)
		if *offers > 0 {
			t.Errorf("it was offered %d times first", *offers)
		}
	})
}

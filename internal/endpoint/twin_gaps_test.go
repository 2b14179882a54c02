package endpoint_test

import (
	"fmt"
	"testing"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// The survivor has taken mail of the same sender before, so its own acks are among those that the owners could list.
func TestTheCopyThatIsLeftReportsWhatTheOtherTook(t *testing.T) {
	for left := range 2 {
		t.Run(fmt.Sprint(left), func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			backup := sim.BackUpAndRestart(to)
			n.Run(minute)
			copies := []*sim.Device{to, to.Copy(backup)}
			survivor, other := copies[left], copies[1-left]
			deliverWithout := func(absent *sim.Device) {
				away, m := n.Confine(absent), from.Send(to, 100)
				n.Await("the other copy to take it", 2*minute, func() bool { return m.Delivered })
				away.Heal()
			}
			n.Run(minute)
			deliverWithout(other)
			n.Run(minute)
			known := len(survivor.Endpoint.Gaps())
			deliverWithout(survivor)
			n.Confine(other)
			n.Await("the gap", 3*minute, func() bool { return len(survivor.Endpoint.Gaps()) > known })
		})
	}
}

// An owner that missed an ack brings the other copy old mail again, which both have. That is then the last ack that owners list.
func TestACopysAckOfARepeatHidesNoGap(t *testing.T) {
	for left := range 2 {
		for lost := range 2 {
			t.Run(fmt.Sprint(left, lost), func(t *testing.T) {
				n, from, to := sim.Script(t, sim.Config{Cells: 1})
				var old *wire.Deliver
				sim.Tally(n, func(_, _ *world.Node, f wire.Frame) int {
					if deliver, is := f.(*wire.Deliver); is && old == nil {
						old = deliver
					}
					return 0
				})
				sim.AwaitDelivered(n, from.Send(to, 100))
				backup := sim.BackUpAndRestart(to)
				n.Run(minute)
				copies := []*sim.Device{to, to.Copy(backup)}
				survivor, other := copies[left], copies[1-left]
				n.Run(minute)
				away := n.Confine(survivor)
				for range lost {
					m := from.Send(to, 100)
					n.Await("the other copy to take it", 2*minute, func() bool { return m.Delivered })
				}
				n.On(other, func() { other.Endpoint.Bring(old) })
				n.Run(sim.Soon)
				away.Heal()
				n.Confine(other)
				n.Run(5 * minute)
				if gaps := survivor.Endpoint.Gaps(); len(gaps) != lost {
					t.Errorf("the gaps are %v", gaps)
				}
			})
		}
	}
}

func TestACopyThatTookNothingLeavesNoGap(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	backup := sim.BackUpAndRestart(to)
	n.AwaitReceived(minute, sim.SendSome(from, to, 20, 100)...)
	n.Run(minute)
	away := n.Confine(to) // so that its next greeting shows it the standby's start, before it hears of a copy
	to.NetworkChanged()
	standby := to.Copy(backup)
	n.Run(minute)
	away.Heal()
	n.Run(20 * second)
	n.Confine(standby)
	n.Run(5 * minute)
	if gaps := to.Endpoint.Gaps(); len(gaps) > 0 {
		t.Errorf("the gaps are %v", gaps)
	}
}

// The survivor has taken mail, so the other copy's serials lie between its own.
func TestACopysAckOfARepeatHidesNoGapFromOneThatHasTakenMail(t *testing.T) {
	for _, restarts := range []int{0, 20} {
		for lost := range 2 {
			t.Run(fmt.Sprint(restarts, lost), func(t *testing.T) {
				n, from, other := sim.Script(t, sim.Config{Cells: 1})
				var old *wire.Deliver
				sim.Tally(n, func(_, _ *world.Node, f wire.Frame) int {
					if deliver, is := f.(*wire.Deliver); is && old == nil {
						old = deliver
					}
					return 0
				})
				sim.AwaitDelivered(n, from.Send(other, 100))
				backup := sim.BackUpAndRestart(other)
				n.Run(minute)
				asleep := n.Confine(other)
				n.Run(2 * minute)
				survivor := other.Copy(backup)
				m := sim.Bystander(n, from, other).Send(other, 100)
				n.Await("the survivor to take mail", minute, func() bool { return m.Delivered })
				asleep.Heal()
				n.Run(minute)
				away := n.Confine(survivor)
				for range lost {
					m = from.Send(other, 100)
					n.Await("the other copy to take mail", 2*minute, func() bool { return m.Delivered })
				}
				n.On(other, func() { other.Endpoint.Bring(old) })
				n.Run(sim.Soon)
				away.Heal()
				for range restarts { // more stretches than a store remembers
					survivor.Kill()
					survivor.Start()
					n.Run(5 * second)
				}
				n.Confine(other)
				n.Run(5 * minute)
				if gaps := survivor.Endpoint.Gaps(); (len(gaps) > 0) != (lost > 0) {
					t.Errorf("the gaps are %v", gaps)
				}
			})
		}
	}
}

func TestAPhoneWithShortWakesReportsWhatItsCopyTook(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	twin := to.Copy(sim.BackUpAndRestart(to))
	n.Run(minute)
	to.Kill()
	m := from.Send(to, 100)
	n.Await("the copy to take it", 2*minute, func() bool { return m.Delivered })
	twin.Destroy()
	for range 6 {
		to.Start()
		n.Run(20 * second)
		to.Kill()
		n.Run(minute)
	}
	to.Start()
	if len(to.Endpoint.Gaps()) == 0 {
		t.Error("no gap is reported")
	}
}

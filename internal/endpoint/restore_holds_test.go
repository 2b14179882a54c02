package endpoint_test

import (
	"fmt"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// loseAndReplace gives a name a new phone, which saves some texts.
func loseAndReplace(n *sim.Network, lost, to *sim.Device, count int) (next *sim.Device, texts []*sim.Message) {
	lost.Destroy()
	next = replace(n, lost)
	texts = sim.SendSome(next, to, count, 100)
	n.AwaitSaved(minute, texts...)
	return next, texts
}

// garble keeps a device from taking a message, for which the owners then say that it must wait.
func garble(n *sim.Network, m *sim.Message) (mend func()) {
	mended := false
	sim.Tally(n, func(_, _ *world.Node, f wire.Frame) int {
		if push, ok := f.(*wire.Deliver); ok && !mended && messageIn(n, push) == m {
			push.Letter.Seal = make([]byte, len(push.Letter.Seal))
		}
		return 0
	})
	return func() { mended = true }
}

func TestAReplacementsTextWaitsForASlowBodyFromTheOldPhone(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	to.Kill()
	body := from.Send(to, 900_000)
	n.AwaitSaved(minute, body)
	_, texts := loseAndReplace(n, from, to, 1)
	sim.Radio(to, 64, 300*milli)
	to.Start()
	n.AwaitReceived(5*minute, body, texts[0])
	sim.WantInbox(t, to, body, texts[0])
}

func TestAReplacementsTextWaitsForEarlierMailThatTakesTurnsInABacklog(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1, Devices: 16})
	to.Kill()
	var all []*sim.Message
	for _, d := range n.Devices {
		if d != to {
			all = append(all, sim.SendSome(d, to, 12, 4000)...)
		}
	}
	n.AwaitSaved(minute, all...)
	_, texts := loseAndReplace(n, from, to, 1)
	sim.Radio(to, 24, 300*milli)
	to.Start()
	n.AwaitReceived(10*minute, texts...)
	for _, m := range all {
		if m.From == from && !m.Received {
			t.Fatalf("%s has overtaken %s", texts[0], m)
		}
	}
}

func TestABodyThatWasNeverSavedHoldsUpNoLaterPhone(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	to.Kill()
	sim.Thin(from)
	from.Send(to, 900_000)
	n.Run(5 * second)
	second, early := loseAndReplace(n, from, to, 3)
	_, late := loseAndReplace(n, second, to, 1)
	to.Start()
	n.AwaitReceived(timers.LongestHold/2, late...)
	sim.WantInbox(t, to, append(early, late...)...)
}

func TestHoldsThatRunOutEndInSendingOrder(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	to.Kill()
	stuck := from.Send(to, 100)
	n.AwaitSaved(minute, stuck)
	garble(n, stuck)
	var want []*sim.Message
	for range 4 {
		var texts []*sim.Message
		from, texts = loseAndReplace(n, from, to, 3)
		want = append(want, texts...)
	}
	to.Start()
	n.AwaitReceived(2*timers.LongestHold, want...)
	sim.WantInbox(t, to, want...)
}

func TestAHoldThatRanOutInShortRunsLeavesTheNextItsWait(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	to.Kill()
	stuck := from.Send(to, 100)
	n.AwaitSaved(minute, stuck)
	garble(n, stuck)
	from, texts := loseAndReplace(n, from, to, 1)
	for runs := 0; !texts[0].Received; runs++ {
		if runs > 100 {
			t.Fatal("short runs do not add up")
		}
		to.Start()
		n.Run(800 * milli)
		to.Kill()
	}
	backup := sim.BackUpAndRestart(from)
	body := from.Send(to, 100_000)
	n.AwaitSaved(minute, body)
	n.Run(3 * minute)
	from.Restore(backup)
	n.Run(5 * second)
	text := from.Send(to, 100)
	n.AwaitSaved(minute, text)
	to.Start()
	n.AwaitReceived(2*minute, body, text)
	sim.WantInbox(t, to, texts[0], body, text)
}

func TestALiarCannotMakeASendersHoldsAddUp(t *testing.T) {
	for _, skew := range []time.Duration{0, time.Hour} {
		t.Run(fmt.Sprint("with a clock ahead by ", skew), func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 1, Life: day})
			n.ByCommand = true
			listFalsely(n, to.Home()[0])
			to.Kill()
			from.Skew = skew
			var texts []*sim.Message
			for range 4 {
				from.Restore(sim.BackUpAndRestart(from))
				texts = append(texts, from.Send(to, 100))
				n.AwaitSaved(minute, texts...)
			}
			to.Start()
			n.AwaitReceived(timers.LongestHold+2*sim.Soon, texts...)
			sim.WantInbox(t, to, texts...)
		})
	}
}

// Both restores branch off before a letter with a body that will never come.
func TestMailThatBranchesOffBeforeAnUnsavedBodyKeepsItsOrder(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	n.ByCommand = true
	var want []*sim.Message
	for range 2 {
		want = append(want, from.Send(to, 100))
		sim.AwaitDelivered(n, want[len(want)-1])
	}
	backup := from.Snapshot()
	sim.Thin(from)
	from.Send(to, 900_000)
	n.Run(5 * second)
	to.Kill()
	from.Unthrottle()
	for _, size := range []int{100_000, 100} {
		from.Restore(backup)
		want = append(want, from.Send(to, size))
		n.AwaitSaved(minute, want...)
		n.Run(5 * second)
	}
	sim.Radio(to, 64, 300*milli)
	to.Start()
	n.AwaitReceived(timers.LongestHold, want...)
	sim.WantInbox(t, to, want...)
}

// One owner is dead, so the one that has lost its disk never hears from a second that it has been given everything.
func TestARestoredPhoneWaitsOnceForOwnersThatCannotVouchForItsMailbox(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 3})
	n.ByCommand, n.Lossy = true, true
	sim.AwaitDelivered(n, from.Send(to, 100))
	n.Run(minute) // Other cells have its stamp.
	backup := sim.BackUpAndRestart(to)
	to.Kill()
	to.Home()[0].Kill()
	mail := sim.SendSome(from, to, 1000, 20)
	n.AwaitSaved(2*minute, mail...)
	to.Home()[1].LoseDisk()
	to.Home()[1].Start()
	n.Run(2 * minute)
	to.Restore(backup)
	n.AwaitReceived(90*second, mail...)
}

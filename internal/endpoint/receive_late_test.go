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

func TestMailThatComesAfterTheWaitIsShownAsLate(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.Kill()
	photo := from.Send(to, 400_000)
	n.AwaitSaved(minute, photo)
	from = breaks["replaced"](from, sim.Backup{})
	text := from.Send(to, 100)
	n.AwaitSaved(minute, text)
	mend := garble(n, photo)
	to.Start()
	n.AwaitReceived(minute+sim.Soon, text)
	mend()
	n.AwaitReceived(5*minute, photo)
	if inbox := to.Endpoint.Inbox(0, 2); inbox[0].Late || !inbox[1].Late {
		t.Errorf("the text is late: %v, and the photo: %v", inbox[0].Late, inbox[1].Late)
	}
}

// Neither the replacement nor the backup knows what the old phone had, and the owners are lost.
func TestOldMailThatARestoredSenderOffersAReplacementIsShownAsLate(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.Kill()
	old := from.Send(to, 100)
	n.AwaitSaved(sim.Soon, old)
	backup := from.Backup()
	to.Start()
	sim.AwaitDelivered(n, from.Send(to, 100))
	n.Run(minute)
	next := breaks["replaced"](to, sim.Backup{})
	n.AwaitReceived(minute, from.Send(next, 100))
	n.Lossy = true
	sim.DestroyAll(next.Home())
	n.ReplaceCell(next.Home()[0].Cell)
	n.Publish()
	n.PublishCards(from.Card, next.Card)
	from.Restore(backup)
	n.AwaitReceived(minute, old)
	if inbox := next.Endpoint.Inbox(0, 2); inbox[0].Late || !inbox[1].Late {
		t.Errorf("the new message is late: %v, and the old one: %v", inbox[0].Late, inbox[1].Late)
	}
}

// The sender is restored twice, and writes the last message before it hears of the second time.
func TestMailAfterOneRestoreIsLateBehindMailAfterTheNext(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	sim.AwaitDelivered(n, from.Send(to, 100))
	backup := sim.BackUpAndRestart(from)
	to.Kill()
	n.Run(sim.Soon)
	from.Restore(backup)
	n.Run(sim.Soon)
	earlier := sim.SendSome(from, to, 2, 100)
	n.AwaitSaved(minute, earlier...)
	away := n.Confine(from)
	from.Restore(backup)
	n.Run(2 * second)
	latest := from.Send(to, 100)
	away.Heal()
	n.AwaitSaved(minute, latest)

	// The owners hide the earlier chain until the latest message is in.
	n.Lossy = true
	watch := n.Watch
	n.Watch = func(a, b *world.Node, f wire.Frame) {
		if push, ok := f.(*wire.Deliver); ok && !latest.Received && slices.Contains(earlier, messageIn(n, push)) {
			push.Letter.Sig[0]++
		}
		if reply, ok := f.(*wire.Reply); ok && !latest.Received {
			reply.Earlier = nil
		}
		watch(a, b, f)
	}
	to.Start()
	n.AwaitReceived(minute, latest)
	to.Kill()
	to.Start()
	n.AwaitReceived(2*minute, earlier...)
	if inbox := to.Endpoint.Inbox(0, 4); inbox[1].Late || !inbox[2].Late || !inbox[3].Late {
		t.Errorf("the latest is late: %v, and the earlier two: %v and %v", inbox[1].Late, inbox[2].Late, inbox[3].Late)
	}
}

// beforeARestore has a sender write once before a backup, and once in a later start.
func beforeARestore(t *testing.T) (n *sim.Network, from, to *sim.Device, backup sim.Backup) {
	n, from, to = sim.Script(t, sim.Config{Cells: 1})
	n.Run(10 * minute)
	sim.AwaitDelivered(n, from.Send(to, 100))
	backup = sim.BackUpAndRestart(from)
	sim.AwaitDelivered(n, from.Send(to, 100))
	return n, from, to, backup
}

func TestMailInOrderIsNotLateAfterARestoreWithAnotherClock(t *testing.T) {
	for name, c := range map[string]struct{ lost, restored time.Duration }{
		"slow":                  {0, -3 * minute},
		"reset":                 {0, -20 * 365 * day},
		"the lost one was fast": {time.Hour, 0},
	} {
		t.Run(name, func(t *testing.T) {
			n, from, to, backup := beforeARestore(t)
			from.Kill()
			from.Skew = c.lost
			from.Start()
			sim.AwaitDelivered(n, from.Send(to, 100))
			from.Skew = c.restored
			from.Restore(backup)
			n.Run(sim.Soon)
			n.AwaitReceived(minute, sim.SendSome(from, to, 2, 100)...)
			for _, m := range to.Endpoint.Inbox(0, 9) {
				if m.Late {
					t.Errorf("message %d is marked late", m.Pos)
				}
			}
		})
	}
}

func TestAMessageThatWasWrittenOfflineMakesNoLaterOneLate(t *testing.T) {
	n, from, to, backup := beforeARestore(t)
	from.Skew = -3 * minute
	from.Restore(backup)
	n.AwaitReceived(minute, from.Send(to, 100))
	n.Run(sim.Soon)
	n.AwaitReceived(minute, from.Send(to, 100))
	if to.Endpoint.Inbox(0, 9)[3].Late {
		t.Error("the newest message is marked late")
	}
}

// The first standby had the relays' time, and could not send. A second has since written.
func TestAMessageWithTheRelaysTimeCanStillBeLate(t *testing.T) {
	n, from, to, backup := beforeARestore(t)
	from.Restore(backup)
	n.Run(sim.Soon)
	cut := n.Confine(from)
	stuck := from.Send(to, 100) // it is sealed and dated, since the link still seems to work
	n.Run(second)
	first := from.Snapshot()
	from.Restore(backup)
	n.Run(minute)
	cut.Heal()
	n.Run(sim.Soon)
	n.AwaitReceived(minute, from.Send(to, 100))
	from.Restore(first)
	n.AwaitReceived(minute, stuck)
	if !to.Endpoint.Inbox(0, 9)[3].Late {
		t.Error("the message that was overtaken is not marked late")
	}
}

// afterAGap restores a recipient that has lost a message from each of some starts of its sender, whose clock then goes back a day.
func afterAGap(t *testing.T, starts int) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	sim.AwaitDelivered(n, from.Send(to, 100))
	backup := sim.BackUpAndRestart(to)
	for range starts {
		sim.BackUpAndRestart(from)
		sim.AwaitDelivered(n, from.Send(to, 100))
	}
	to.Restore(backup)
	n.Run(minute)
	from.Skew = -day
	for range 2 {
		text := from.Send(to, 100)
		n.AwaitReceived(minute, text)
		if inbox := to.Endpoint.Inbox(0, 9); inbox[len(inbox)-1].Late {
			t.Errorf("%s is marked late", text)
		}
		sim.BackUpAndRestart(from)
	}
}

func TestMailOnOneChainIsNotLateAfterAGap(t *testing.T) {
	for _, starts := range []int{1, 3, 64} {
		t.Run(fmt.Sprint(starts), func(t *testing.T) { afterAGap(t, starts) })
	}
}

func TestMailWrittenOfflineIsNotLateAfterARestoreWithASlowClock(t *testing.T) {
	n, from, to, backup := beforeARestore(t)
	cut := n.Confine(from)
	from.Skew = -3 * minute
	from.Restore(backup)
	text := from.Send(to, 100)
	n.Run(sim.Soon)
	cut.Heal()
	n.AwaitReceived(minute, text)
	if inbox := to.Endpoint.Inbox(0, 9); inbox[2].Late {
		t.Error("the newest message is marked late")
	}
}

func TestMailIsNotLateAfterARestoreWithASlowClockWhileItsRecipientIsAway(t *testing.T) {
	n, from, to, backup := beforeARestore(t)
	to.Kill()
	n.AwaitSaved(minute, from.Send(to, 100))
	from.Skew = -3 * minute
	from.Restore(backup)
	n.Run(sim.Soon)
	text := from.Send(to, 100)
	n.AwaitSaved(minute, text)
	to.Start()
	n.AwaitReceived(minute, text)
	if inbox := to.Endpoint.Inbox(0, 9); inbox[3].Late {
		t.Error("the newest message is marked late")
	}
}

func TestMailOnOneChainIsNotLateAfterALongGap(t *testing.T) {
	afterAGap(t, 65)
}

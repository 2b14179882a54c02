package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// restartAndSend has a message delivered from each of several runs.
func restartAndSend(n *sim.Network, from, to *sim.Device, runs int) {
	for range runs {
		from.Kill()
		from.Start()
		sim.AwaitDelivered(n, from.Send(to, 100))
	}
}

// backUpWithMailWaiting copies both ends while mail is saved, and then has that delivered.
func backUpWithMailWaiting(n *sim.Network, from, to *sim.Device, count int) (sender, recipient sim.Backup) {
	sim.AwaitDelivered(n, from.Send(to, 100))
	away := n.Confine(to)
	old := sim.SendSome(from, to, count, 100)
	n.AwaitSaved(sim.Soon, old...)
	n.Run(2 * second)
	sender, recipient = from.Backup(), to.Backup()
	away.Heal()
	n.AwaitReceived(minute, old...)
	sim.AwaitDelivered(n, old[count-1])
	return sender, recipient
}

func TestARestoredSenderPutsNoOldMailBehindNew(t *testing.T) {
	for _, runs := range []int{1, 8, 63} {
		n, from, to := sim.Script(t, sim.Config{Cells: 2})
		sender, recipient := backUpWithMailWaiting(n, from, to, 66)
		restartAndSend(n, from, to, runs)
		to.Restore(recipient)
		n.AwaitReceived(minute, from.Send(to, 100))
		read := len(to.Inbox)
		from.Restore(sender)
		n.AwaitReceived(minute, from.Send(to, 100))
		n.Settle()
		if len(to.Inbox) != read+1 {
			t.Errorf("after %d runs, old mail came after new: %v", runs, to.Inbox)
		}
	}
}

func TestALiarPutsNoOldMailBehindNew(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	backup := to.Backup()
	var recorded []wire.Frame
	var toDevice host.Link
	sim.Tally(n, func(_, _ *world.Node, f wire.Frame) int {
		if _, ok := f.(*wire.Deliver); ok && toDevice == nil {
			recorded = append(recorded, f)
		}
		return 0
	})
	n.AwaitReceived(minute, sim.SendSome(from, to, 449, 100)...)
	n.Run(sim.Soon)
	sim.Meddle(to.Home()[0], func(l host.Link, f wire.Frame) {
		l.Send(f)
		if l.Peer() == to.Key {
			toDevice = l
		}
	})
	to.Restore(backup)
	n.AwaitReceived(minute, from.Send(to, 100))
	n.Run(sim.Soon)
	for _, f := range recorded {
		toDevice.Send(f)
	}
	n.Run(minute)
	if len(to.Inbox) != 1 || len(to.Gaps()) != 1 {
		t.Errorf("the inbox is %v, and the gaps are %v", to.Inbox, to.Gaps())
	}
}

// Mail that a restored sender has forgotten, or sends under a clock that is behind, looks older
// than the place where the recipient goes on. It was never delivered, so it lies in no gap.
func TestAGapSwallowsNoMailThatOnlyLooksOld(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	recipient := to.Backup()
	sim.AwaitDelivered(n, from.Send(to, 100))
	n.Run(2 * second)
	sender := from.Backup()
	n.Skip(day)
	restartAndSend(n, from, to, 5)
	to.Restore(recipient)
	n.AwaitReceived(minute, from.Send(to, 100))
	from.Skew = -day
	from.Restore(sender)
	n.AwaitReceived(minute, sim.SendSome(from, to, 3, 100)...)
}

// The new mail follows mail that the sender thinks saved, and that only it still has.
func TestMailIsNotSavedBehindWhatTheRelaysHaveForgotten(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	sender, recipient := backUpWithMailWaiting(n, from, to, 3)
	restartAndSend(n, from, to, 6)
	to.Restore(recipient)
	n.Confine(to)
	until := n.Elapsed() + sim.Soon
	sim.Tally(n, func(_, _ *world.Node, f wire.Frame) int {
		if want, ok := f.(*wire.Want); ok && n.Elapsed() < until {
			want.Vouches = nil // so that the sender is slow to upload its old mail again
		}
		return 0
	})
	from.Restore(sender)
	messages := sim.SaveAndVanish(n, from, to, 2)
	n.Settle()
	n.AwaitReceived(0, messages...)
}

// A liar delivers a letter and brings back its ack, and tells the other owners of neither.
func TestMailIsNotSavedBehindAnAckThatOnlyALiarHas(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	liar, hiding := to.Home()[0], false
	sim.Meddle(liar, func(l host.Link, f wire.Frame) {
		if !hiding || l.Peer() == from.Key || l.Peer() == to.Key {
			l.Send(f)
		}
	})
	sim.AwaitDelivered(n, from.Send(to, 100))
	backup := to.Backup()
	n.Run(sim.Soon)
	cuts := []*sim.Cut{n.Confine(from, liar), n.Confine(to, liar), n.Sever(liar, sim.Parties(n.Relays)...)}
	hiding = true
	hidden := from.Send(to, 100)
	n.Await("the liar to bring the ack", minute, func() bool { return hidden.Delivered })
	liar.Destroy()
	to.Kill()
	n.Run(2 * minute) // until what waited on the cut links is lost
	cuts[0].Heal()
	messages := sim.SaveAndVanish(n, from, to, 2)
	to.Restore(backup)
	n.Settle()
	n.AwaitReceived(0, messages...)
}

// A stream's next letter may use the reserve, though its owners know nothing of the mail before.
func TestASenderPastItsQuotaWritesOnThoughOwnersHaveLostItsAcks(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1, Limits: relay.Limits{SenderBytes: 1000}})
	sim.AwaitDelivered(n, from.Send(to, 100))
	old := to.Home()
	sim.DestroyAll(old)
	n.ReplaceCell(old[0].Cell)
	n.Publish()
	n.Republish()
	sim.AwaitRoster(n, minute, n.Devices...)
	absent := sim.Bystander(n, from, to)
	n.Await("the new cell to have its card", sim.Soon, func() bool { return len(absent.Status().Connected) == 3 })
	n.Confine(absent)
	n.AwaitSaved(minute, from.Send(absent, 2000))
	n.AwaitReceived(minute, from.Send(to, 100))
}

// A restored sender whose clock is behind has not heard of the acks of its new mail, and nor has the restored recipient.
func TestMailIsNotLostBehindAcksThatNeitherEndKnows(t *testing.T) {
	for _, before := range []int{3, 64} {
		n, from, to := sim.Script(t, sim.Config{Cells: 2})
		sim.AwaitDelivered(n, from.Send(to, 100))
		n.Run(2 * second)
		sender, recipient := from.Backup(), to.Backup()
		n.Skip(day)
		restartAndSend(n, from, to, 1)
		from.Skew = -day
		from.Restore(sender)
		refused := false // the owners have made the sender ask for that ack
		sim.Tally(n, func(_, _ *world.Node, f wire.Frame) int {
			if _, ok := f.(*wire.Rejected); ok && len(n.Messages) > 2+before {
				refused = true
			} else if delivered, ok := f.(*wire.Delivered); ok && !refused {
				delivered.Answer.Ref.ID[0]++
			} else if want, ok := f.(*wire.Want); ok && len(n.Messages) == 2+before {
				want.Vouches = nil
			}
			return 0
		})
		messages := sim.SendSome(from, to, before, 100)
		n.AwaitSaved(minute, messages...)
		n.AwaitReceived(minute, messages...)
		n.Run(minute)
		to.Kill()
		last := sim.SaveAndVanish(n, from, to, 1)
		to.Restore(recipient)
		n.AwaitReceived(2*minute, last...)
	}
}

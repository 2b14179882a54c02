package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// The simulation fails whenever a device bans an honest relay. These tests give it reasons to.

// All three lose the acks, as when their disks took no writes, and push the mail again.
func TestRelaysAreNotBlamedForMailWhoseAcksTheyLack(t *testing.T) {
	t.Run("long runs", func(t *testing.T) { pushAgain(t, 8, 64) })
	t.Run("short runs", func(t *testing.T) { pushAgain(t, 500, 1) })
}

func pushAgain(t *testing.T, runs, letters int) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	to.Kill()
	var backlog []*sim.Message
	for range runs {
		from.Kill()
		from.Start()
		backlog = append(backlog, sim.SendSome(from, to, letters, 2000)...)
		n.AwaitSaved(minute, backlog[len(backlog)-1])
	}
	n.Run(minute)
	var backups []*world.Disk
	for _, r := range to.Home() {
		backups = append(backups, r.Disk.Clone())
	}
	takeWhileAway(n, from, to, backlog...)
	sim.Radio(to, 256, 100*milli)
	for i, r := range to.Home() {
		r.Restore(backups[i])
		r.Start()
	}
	n.WriteOffLosses()
	n.Republish()
	colleague := sim.Bystander(n, from, to)
	for range 6 {
		n.AwaitReceived(minute, colleague.Send(to, 100))
		n.Run(10 * second)
	}
}

// lieAsOwner has one owner of the recipient change each answer that it returns to a sender's entry relay.
func lieAsOwner(n *sim.Network, to *sim.Device, lie func(link host.Link, ticket uint64, answer wire.Frame)) {
	tap := to.Home()[0].Tap()
	sim.AwaitSettled(n)
	n.Run(minute)
	tap.Speak = func(l host.Link, f wire.Frame) {
		if returned, ok := f.(*wire.Return); ok && isMail(f) {
			lie(l, returned.Ticket, returned.Frame)
		} else {
			l.Send(f)
		}
	}
}

func TestAnOwnersPaddedAnswersDoNotReachTheSender(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	sim.Radio(from, 2000, 50*milli)
	lieAsOwner(n, to, func(l host.Link, ticket uint64, _ wire.Frame) {
		l.Send(&wire.Return{Ticket: ticket, Frame: &wire.Reply{Cards: [][]byte{make([]byte, 200_000)}}})
		l.Send(&wire.Return{Ticket: ticket, Frame: &wire.Receipts{Vouches: []wire.Vouch{{Proof: make([]byte, 200_000)}}}})
	})
	brought := sim.Tally(n, func(_, receiver *world.Node, f wire.Frame) int {
		if receiver == from.Node {
			return cost(f)
		}
		return 0
	})
	for range 10 {
		sim.AwaitDelivered(n, from.Send(to, 100))
		n.Run(5 * second)
	}
	if *brought > 20_000 {
		t.Errorf("ten texts cost the sender %d bytes", *brought)
	}
}

func TestAnOwnerThatHoardsItsAnswersGetsNobodyBanned(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	sim.Radio(from, 500, 50*milli)
	var hoard []func()
	lieAsOwner(n, to, func(l host.Link, ticket uint64, _ wire.Frame) {
		hoard = append(hoard, func() {
			l.Send(&wire.Return{Ticket: ticket, Frame: &wire.Rejected{Reason: wire.Busy}})
			l.Send(&wire.Return{Ticket: ticket, Frame: &wire.Delivered{Answer: wire.Answer{Ref: wire.Ref{ID: wire.ID{byte(ticket), byte(len(hoard))}}}}})
		})
	})
	n.AwaitReceived(5*minute, sim.SendSome(from, to, 3000, 50)...)
	n.Run(minute)
	to.Home()[0].Do(func() {
		for _, answer := range hoard {
			answer()
		}
	})
	n.Run(30 * second)
	if connected := from.Status().Connected; len(connected) < 3 {
		t.Errorf("the sender has only %v", connected)
	}
	n.AwaitSaved(sim.Soon, from.Send(to, 50))
}

func TestNoBanOutlastsTheOtherWaysIn(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	home := to.Home()
	tap := home[0].Tap()
	flooding := true
	tap.Speak = func(l host.Link, f wire.Frame) {
		l.Send(f)
		if _, ok := f.(*wire.Welcome); ok && flooding && l.Peer() == to.Key {
			l.Send(&wire.Deliver{Card: make([]byte, 900_000)})
		}
	}
	sim.Radio(to, 2000, 50*milli)
	n.Run(10 * minute) // its bans are now minutes long
	if connected := to.Status().Connected; len(connected) != 2 {
		t.Fatalf("the device has %v", connected)
	}
	flooding = false
	home[1].Kill()
	home[2].Kill()
	n.AwaitReceived(sim.Soon, from.Send(to, 100))
}

// The relay takes the device to know a card that only its lost store had seen.
func TestARestoredDeviceBansNobodyForLettersThatItCannotCheck(t *testing.T) {
	n, _, to := sim.Script(t, sim.Config{Cells: 1})
	n.ByCommand = true
	backup, links := sim.BackUpAndRestart(to), make(map[host.Link]bool)
	to.Kill()
	to.Home()[0].Tap().Speak = func(l host.Link, f wire.Frame) {
		l.Send(f)
		if _, ok := f.(*wire.Welcome); ok && l.Peer() == to.Key && !links[l] {
			links[l] = true
			route := wire.Route{From: "stranger", To: to.Identity.Name, ToKey: to.Card.KeyID()}
			for i := range byte(63) {
				l.Send(&wire.Deliver{Letter: wire.Letter{Route: route, ID: wire.ID{i}, Seal: make([]byte, wire.MaxPart)}})
			}
		}
	}
	sim.Radio(to, 2000, 50*milli)
	to.Restore(backup)
	// Bans of 5, 20 and 80 s would allow three links.
	n.Await("a fifth link", 100*second, func() bool { return len(links) >= 5 })
}

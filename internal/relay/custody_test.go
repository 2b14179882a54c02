package relay_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

func TestAPowerCutOfAWholeCellAtAnyMomentLosesNothingSaved(t *testing.T) {
	saved := 0
	for after := time.Duration(0); after < 400*time.Millisecond; after += 25 * time.Millisecond {
		n, from, to := sim.Script(t, sim.Config{Cells: 2})
		n.AwaitReceived(sim.Soon, from.Send(to, 100))
		n.Confine(to)
		for i := range time.Duration(20) {
			n.After(i*10*time.Millisecond, func() { from.Send(to, 100) })
		}
		n.Run(after)
		for _, r := range to.Home() {
			r.CutPower()
		}
		n.Run(second) // receipts that were on their way still count
		from.Destroy()
		saved += len(slices.DeleteFunc(slices.Clone(n.Messages[1:]), func(m *sim.Message) bool { return !m.Saved }))
		n.Settle()
	}
	if saved == 0 {
		t.Error("no cut came after a message was saved")
	}
}

// An entry relay spoils one letter and passes on the next. If owners vouched for that, the
// sender could be gone with mail saved that waits for ever.
func TestNoReceiptLeavesAGapBehindIt(t *testing.T) {
	for _, missing := range []int{2, 64} { // the second ends a box
		n, from, to := sim.Script(t, sim.Config{Cells: 2})
		n.Confine(to)
		n.AwaitSaved(sim.Soon, sim.SendSome(from, to, missing-1, 100)...)
		var spoiled *wire.Upload
		watch := n.Watch
		n.Watch = func(a, b *world.Node, f wire.Frame) {
			if forward, ok := f.(*wire.Forward); ok && spoiled == nil {
				spoiled, _ = forward.Frame.(*wire.Upload)
				if spoiled != nil {
					spoiled.Letter.Sig[0]++
				}
			}
			watch(a, b, f)
		}
		sim.SaveAndVanish(n, from, to, 2)
		n.Settle()
		n.AwaitReceived(0, n.Messages...)
	}
}

// saveOnTwo leaves messages on the first two of the recipient's relays alone, with the third cut off.
func saveOnTwo(n *sim.Network, from, to *sim.Device) (messages []*sim.Message, third *sim.Cut) {
	n.Confine(to)
	c := to.Home()[2]
	c.Kill()
	messages = sim.SaveAndVanish(n, from, to, 3)
	third = n.Confine(c)
	c.Start()
	return messages, third
}

func TestAReplacementIsNotSettledWhileTheOnlyCopyIsPaused(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	a, b, c := to.Home()[0], to.Home()[1], to.Home()[2]
	messages, third := saveOnTwo(n, from, to)
	b.Pause()
	a.Destroy()
	third.Heal()
	d := n.Burn(a)
	n.Publish()
	n.Never("the handover was called done", 2*minute, func() bool { return d.Status().Settled || c.Status().Settled && c.Status().Version > 1 })
	b.Resume()
	sim.AwaitSettled(n)
	if !c.Holds(messages[2]) || !d.Holds(messages[2]) {
		t.Error("settled, but not filled")
	}
	b.Destroy()
	n.Settle()
}

// The first cellmate to finish may be empty, or lying.
func TestARelayThatLostItsDiskIsNotSettledBeforeBothCellmatesHaveFilledIt(t *testing.T) {
	for _, disk := range []string{"empty", "old"} {
		t.Run(disk, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			a, b := to.Home()[0], to.Home()[1]
			old := a.Disk.Clone()
			messages, third := saveOnTwo(n, from, to)
			apart := n.Confine(b)
			a.Restore(old)
			if disk == "empty" {
				a.LoseDisk()
			}
			alone := n.Sever(a, sim.Parties(to.Home())...)
			a.Start()
			third.Heal()
			probe := sim.Bystander(n, from, to).Send(to, 100)
			n.Never("the relay was ready with no cellmate", minute, func() bool { return a.Status().Ready || probe.Saved })
			alone.Heal()
			n.Await("the relay to be ready", minute, func() bool { return a.Status().Ready })
			n.Never("the relay was settled after one cellmate", minute, func() bool { return a.Status().Settled })
			apart.Heal()
			sim.AwaitSettled(n)
			if !a.Holds(messages[2]) || !b.Holds(messages[2]) {
				t.Error("the empty relay was not filled, or its cellmate followed it")
			}
			b.LoseDisk()
			n.Settle()
		})
	}
}

func TestDifferentSubsetsReadInEveryOrderArriveInSendOrder(t *testing.T) {
	for _, order := range [][3]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
		n, from, to := sim.Script(t, sim.Config{Cells: 2})
		home, away := to.Home(), n.Confine(to)
		mates := n.Block(func(a, b *world.Node) bool {
			return slices.Contains(sim.NodesOf(home), a) && slices.Contains(sim.NodesOf(home), b)
		})
		for _, absent := range home {
			cut := n.Confine(absent)
			n.AwaitSaved(2*minute, sim.SendSome(from, to, 2, 100)...)
			n.Run(70 * second) // until what waited on its links is lost
			cut.Heal()
		}
		from.Destroy()
		for i := range order {
			away.Heal()
			away = n.Confine(to, home[order[i]], home[order[max(i-1, 0)]], home[order[0]])
			to.NetworkChanged()
			n.Run(40 * second)
		}
		n.AwaitReceived(minute, n.Messages...)
		mates.Heal()
	}
}

func TestMailFollowsItsMailbox(t *testing.T) {
	for name, move := range map[string]func(*sim.Network, *sim.Device){
		"to a replaced cell":  func(n *sim.Network, d *sim.Device) { n.ReplaceCell(d.Home()[0].Cell) },
		"from a retired cell": func(n *sim.Network, d *sim.Device) { n.RetireCell(d.Home()[0].Cell) },
		"to an added cell":    func(n *sim.Network, d *sim.Device) { sim.AddHomeFor(n, d) },
	} {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			old := to.Home()
			old[0].Turn("drop")
			n.Run(sim.Soon)
			_, third := saveOnTwo(n, from, to)
			third.Heal()
			move(n, to)

			// One of the new owners lies and one is away, so only one honest copy can be made.
			to.Home()[0].Turn("drop", "delete")
			absent := []*sim.Cut{n.Confine(to.Home()[1]), n.Confine(to.Home()[2])}
			n.Publish()
			n.Never("custody ended on one receipt", minute, func() bool { s := old[1].Status(); return s.Settled && s.Version > 1 })
			absent[0].Heal()
			n.Await("custody to end", minute, func() bool { return !old[1].Seated() && old[1].Status().Settled || old[1].Status().Queued == 0 })
			if !old[1].Seated() {
				sim.DestroyAll(old)
			}
			n.Settle()
		})
	}
}

// Owners that have not heard that a mailbox came back to them can't take custody of it.
func TestAMailboxMovesAwayAndBack(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	home := to.Home()
	n.Confine(to)
	n.AwaitSaved(sim.Soon, from.Send(to, 100))
	for _, r := range home {
		r.Hold.Set(true)
	}
	interim := n.Cell(sim.AddHomeFor(n, to))
	n.Publish()
	sim.AwaitRoster(n, minute, from)
	second := from.Send(to, 100)
	n.Await("the new cell to have it", minute, func() bool { return interim[0].Holds(second) && interim[1].Holds(second) })
	from.Destroy()

	away := n.Bundle
	n.RetireCell(interim[0].Cell)
	n.Publish()
	ended := func() bool { s := interim[0].Status(); return s.Settled && s.Version == n.Bundle.Roster.Version }
	n.Never("custody ended on receipts for the first version", minute, ended)

	// The old home now learns that the mailbox left, and not that it is back.
	for _, r := range home {
		r.Do(func() { r.Machine.Offer(away.Bytes(), nil) })
	}
	n.Never("custody ended on receipts for the second version", minute, ended)
	for _, r := range home {
		r.Hold.Set(false)
	}
	sim.AwaitSettled(n)
	sim.DestroyAll(interim)
	// Settle would not wait for the second message, whose sender never saw it saved.
	n.Heal()
	n.AwaitReceived(sim.RosterBound, n.Messages...)
	n.Settle()
}

// What a cell confirmed under one roster says nothing of the next.
func TestASecondHandOffToTheSameCellNeedsNewReceipts(t *testing.T) {
	n, from, _ := sim.Script(t, sim.Config{Cells: 1, Devices: 8})
	for _, d := range n.Devices[1:] {
		n.Confine(d)
		n.AwaitSaved(sim.Soon, from.Send(d, 100))
	}
	from.Destroy()
	old := n.Seated()
	sim.AddHomeFor(n, n.Devices[1])
	n.Publish()
	sim.AwaitSettled(n)
	if old[0].Status().Queued == 0 {
		t.Fatal("the first hand-off left nothing for the second")
	}
	n.RetireCell(old[0].Cell)
	awaitHeldOwners(n, old, n.Seated())
}

// An owner that is behind may yet be told to give the mailbox up.
func TestOwnersUnderAnOlderRosterCannotTakeCustody(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.Confine(to)
	sim.SaveAndVanish(n, from, to, 2)
	old := to.Home()
	for _, r := range old {
		r.Hold.Set(true)
	}
	n.RetireCell(old[0].Cell)
	n.Publish()
	n.Run(sim.Soon)
	n.Renew()
	awaitHeldOwners(n, old, to.Home())
}

// awaitHeldOwners gives the newest roster to removed relays a minute before the owners get it.
func awaitHeldOwners(n *sim.Network, removed, owners []*sim.Relay) {
	for _, r := range owners {
		r.Hold.Set(true)
	}
	for _, r := range removed {
		r.Do(func() { r.Machine.Offer(n.Bundle.Bytes(), nil) })
	}
	n.Run(second)
	n.Never("custody ended without receipts for the newest roster", minute, func() bool { return removed[0].Status().Settled })
	for _, r := range owners {
		r.Hold.Set(false)
	}
	sim.AwaitSettled(n)
	sim.DestroyAll(removed)
	n.Settle()
}

func TestMixedVersionsStrandNothing(t *testing.T) {
	for behind := range 3 {
		t.Run(fmt.Sprint("third ", behind), func(t *testing.T) {
			n, _, to := sim.Script(t, sim.Config{Cells: 3})
			for i, d := range n.Devices {
				d.Hold.Set(i%3 == behind)
			}
			for i, r := range n.Relays {
				r.Hold.Set(i%4 == behind)
			}
			changes := []func(){
				func() { old := to.Home()[0]; n.Burn(old); old.Destroy() },
				func() { n.AddCell("") },
				func() { n.RetireCell(n.Devices[0].Home()[0].Cell) },
			}
			for _, change := range changes {
				change()
				n.Publish()
				for range 20 {
					n.Devices[n.IntN(6)].Send(n.Devices[n.IntN(6)], 100)
					n.Run(3 * second)
				}
			}
			n.Settle()
			sim.AwaitSettled(n)
		})
	}
}

func TestARelayDestroyedBeforeItsBurnIsNotNeededOrDialled(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	gone := to.Home()[0]
	gone.Destroy()
	n.AwaitReceived(sim.Soon, from.Send(to, 100))
	n.Burn(gone)
	n.Publish()
	sim.AwaitSettled(n)
	sim.AwaitRoster(n, sim.Soon, n.Devices...)

	// Whoever has its key and address now hears from no device: the ledger would say so.
	gone.Destroyed, gone.Disk = false, n.Pinned(n.Bundles[0])
	gone.Turn("freeze")
	n.Run(5 * minute)
	n.AwaitReceived(sim.Soon, from.Send(to, 100))
}

// The later letters can be saved only behind the lost ones, so the sender brings those again first.
func TestMailBehindLostLettersIsSavedOnlyWithThem(t *testing.T) {
	for _, c := range []struct{ lost, down int }{{7, 0}, {7, 1}, {7, 2}, {64, 0}, {64, 1}, {64, 2}} {
		n, from, to := sim.Script(t, sim.Config{Cells: 2})
		to.Kill()
		messages := sim.SendSome(from, to, c.lost, 100)
		n.AwaitSaved(sim.Soon, messages...)
		n.Lossy = true
		for _, r := range to.Home() {
			r.LoseDisk()
		}
		startAll(to.Home())
		n.Run(minute)
		messages = append(messages, sim.SendSome(from, to, 70, 100)...)
		n.AwaitSaved(minute, messages...)
		from.Destroy()
		to.Start()
		n.Await("the recipient to connect", sim.Soon, func() bool { return len(to.Status().Connected) == 3 })
		to.Home()[c.down].Kill()
		n.AwaitReceived(2*second, messages...)
	}
}

func TestLosingAWholeCellCostsOnlyTimeIfTheSenderReturns(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.AwaitReceived(sim.Soon, from.Send(to, 100))
	n.Confine(to)
	messages := sim.SendSome(from, to, 70, 100)
	n.AwaitSaved(sim.Soon, messages...)
	from.Kill()
	n.Lossy = true
	seized := to.Home()
	sim.DestroyAll(seized)
	n.ReplaceCell(seized[0].Cell)
	n.Publish()
	n.Never("a cell whose mail is lost was called safe", minute, n.Settled)
	n.Settle()
	n.AwaitReceived(0, messages...)
}

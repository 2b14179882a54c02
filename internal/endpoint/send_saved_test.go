package endpoint_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
	"tideline.example/driftwood/roster"
)

// Rule 6: the home cell is wholly captured, answers every keep-alive, and says that nothing is new.
func TestARosterFindsAnyHonestPath(t *testing.T) {
	paths := map[string]func(n *sim.Network, d *sim.Device) []sim.Party{
		"one relay of another cell": func(n *sim.Network, d *sim.Device) []sim.Party {
			return []sim.Party{n.Relays[slices.IndexFunc(n.Relays, func(r *sim.Relay) bool { return r.Honest() })]}
		},
		"a mirror":           func(n *sim.Network, _ *sim.Device) []sim.Party { return []sim.Party{n.Mirror} },
		"a recovery address": func(n *sim.Network, _ *sim.Device) []sim.Party { return []sim.Party{n.Recovery} },
		"a chain of four neighbours": func(n *sim.Network, d *sim.Device) []sim.Party {
			chain := append([]*sim.Device{d}, slices.DeleteFunc(slices.Clone(n.Devices), func(other *sim.Device) bool { return other == d })[:4]...)
			for i, link := range chain[:4] {
				link.Meet(chain[i+1])
				if i > 0 {
					n.Confine(link, chain[i-1], chain[i+1])
				}
			}
			return []sim.Party{chain[1]}
		},
	}
	for name, path := range paths {
		t.Run(name, func(t *testing.T) {
			n, d, _ := sim.Script(t, sim.Config{Cells: 4})
			captured := d.Home()
			for _, r := range captured {
				r.Turn("freeze")
			}
			n.Confine(d, append(path(n, d), sim.Parties(captured)...)...)
			n.Run(2 * minute)
			n.ReplaceCell(captured[0].Cell)
			n.Publish()
			sim.AwaitRoster(n, 45*second, d)
		})
	}
}

// Rules 6 and 7, and P4: a relay that freezes a device can't also show it "saved".
func TestAFrozenDeviceKnowsItAndStopsAtExpiry(t *testing.T) {
	n, d, to := sim.Script(t, sim.Config{Cells: 3, Life: 10 * minute})
	liar := d.Home()[0]
	liar.Turn("freeze", "drop", "rollback")
	cut := n.Confine(d, liar)
	n.Run(minute)
	expires := n.Bundle.Roster.Expires
	n.Config.Life = day
	n.Burn(liar)
	n.Publish()
	n.Run(second)

	kept := []*sim.Message{d.Send(to, 100), d.Send(d, 100)}
	n.Await("the device to say that it may be cut off", minute, func() bool { return d.Status().CutOff })
	n.Never("mail was called saved on a liar's word", expires.Sub(n.Time()), func() bool { return kept[0].Saved || kept[1].Saved })

	for _, mishap := range []func(){func() {}, d.Kill, func() { d.Skew = -day }, d.CutPower} {
		mishap()
		d.Start()
		late := d.Send(to, 100)
		n.Run(5 * second)
		if !errors.Is(late.Err, report.ErrExpired) || !d.Status().Expired {
			t.Fatalf("past the expiry a send gave %v, with the status %+v", late.Err, d.Status())
		}
	}

	peer := sim.Bystander(n, d, to)
	cut.Heal()
	n.Confine(d, liar, peer)
	d.Meet(peer)
	sim.AwaitRoster(n, minute, d)
	n.Settle()
	n.AwaitReceived(0, kept...)
}

// Rule 7: two burned keys of one cell prove nothing to a device that missed the news.
func TestTwoBurnedKeysCannotShowSaved(t *testing.T) {
	n, d, _ := sim.Script(t, sim.Config{Cells: 3})
	burned := d.Home()[:2]
	away := n.Confine(d)
	for _, r := range burned {
		r.Turn("freeze", "drop")
	}
	for _, r := range burned {
		n.Burn(r)
		n.Publish()
	}
	n.Run(minute)
	away.Heal()
	n.Confine(d, sim.Parties(burned)...)
	d.NetworkChanged()
	m := d.Send(d, 100)
	n.Never("two burned relays showed mail saved", 3*minute, func() bool { return m.Saved })
	n.Settle()
}

// Rule 7: a receipt under a roster that the sender lacks does not count until it has it.
func TestAReceiptFromTheFutureWaitsForItsRoster(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 3})
	n.Confine(to)
	from.Hold.Set(true)
	n.Renew()
	n.Publish()
	sim.AwaitSettled(n)
	m := from.Send(to, 100)
	n.Never("a receipt for another roster counted", minute, func() bool { return m.Saved })
	from.Hold.Set(false)
	n.AwaitSaved(sim.Soon, m)
}

func TestADeviceWorksThroughAnotherCellsRelay(t *testing.T) {
	n, d, other := sim.Script(t, sim.Config{Cells: 3})
	n.Confine(d, other.Home()[0])
	n.AwaitReceived(2*minute, d.Send(other, 100), other.Send(d, 100))
	n.AwaitReceived(sim.Soon, d.Send(other, 50_000), other.Send(d, 50_000))
}

// loneReceipt leaves the sender with one receipt, from the first owner, and the others stopped.
func loneReceipt(n *sim.Network, from, to *sim.Device) *sim.Message {
	n.AwaitReceived(sim.Soon, from.Send(to, 100))
	n.Confine(to)
	to.Home()[1].Kill()
	to.Home()[2].Kill()
	m := from.Send(to, 100)
	n.Never("one receipt was enough", sim.Soon, func() bool { return m.Saved })
	return m
}

// Rule 7: only the owners of the sender's current roster count.
func TestAReceiptDiesWithItsRelaysSeat(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 3})
	a, b := to.Home()[0], to.Home()[1]
	m := loneReceipt(n, from, to)
	a.Destroy()
	fresh := n.Burn(a)
	n.Publish()
	sim.AwaitRoster(n, sim.Soon, from)
	n.Sever(fresh, from, from.Home()[0], from.Home()[1], from.Home()[2])
	b.Start()
	n.Never("a burned relay's receipt counted", minute, func() bool { return m.Saved && !fresh.Holds(m) })
	n.Settle()
}

// A relay that lost its disk makes its cell safe again by refilling, which does not bring back a
// letter that only it had.
func TestALoneReceiptDoesNotOutliveALostDisk(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 3})
	a, b, c := to.Home()[0], to.Home()[1], to.Home()[2]
	m := loneReceipt(n, from, to)
	away := n.Confine(from)
	a.LoseDisk()
	for _, r := range to.Home() {
		r.Start()
	}
	sim.AwaitSettled(n)
	n.Run(2 * minute)
	n.Sever(b, a, c)
	n.Sever(a, sim.OtherCells(n, a)...)
	n.Sever(c, sim.OtherCells(n, c)...)
	away.Heal()
	n.Never("a receipt from the lost disk counted", 2*minute, func() bool { return m.Saved && !a.Holds(m) && !c.Holds(m) })
	n.Settle()
}

// The upload reaches the second owner late, when the first has lost its disk and been refilled.
func TestAReceiptFromBeforeALostDiskPairsWithNoneFromAfter(t *testing.T) {
	t.Run("two cells", func(t *testing.T) { loseADiskBetweenReceipts(t, 2) })
	// A third cell keeps giving freshness proofs, and the sender has no way round its home relays.
	t.Run("three cells", func(t *testing.T) { loseADiskBetweenReceipts(t, 3) })
}

func loseADiskBetweenReceipts(t *testing.T, cells int) {
	n, from, to := sim.Script(t, sim.Config{Cells: cells})
	a, b, c := to.Home()[0], to.Home()[1], to.Home()[2]
	sim.AwaitDelivered(n, from.Send(to, 100))
	n.Confine(from, sim.Parties(from.Home())...)
	n.Confine(to)
	n.Sever(c, sim.OtherCells(n, c)...)
	late := n.Sever(b, sim.OtherCells(n, b)...)
	m := from.Send(to, 100)
	for !a.Holds(m) {
		n.Run(time.Millisecond)
	}
	n.Run(20 * time.Millisecond)
	n.Sever(a, sim.OtherCells(n, a)...)
	a.LoseDisk()
	a.Start()
	sim.AwaitSettled(n)
	if a.Holds(m) || b.Holds(m) {
		t.Fatal("the letter outlived the disk")
	}
	n.Sever(b, a, c)
	late.Heal()
	n.Never("a receipt from the lost disk counted", minute, func() bool { return m.Saved })
	n.Settle()
}

// An owner that has not met the other since it started cannot say which of the other's disks it means.
func TestNoReceiptPairsWithThatOfAnOwnerWhomItsRelayHasNotMet(t *testing.T) {
	for _, restarted := range []string{"the first", "the second", "both"} {
		t.Run(restarted, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 3})
			a, b, c := to.Home()[0], to.Home()[1], to.Home()[2]
			leaveAlone := func(r, other *sim.Relay, restarts bool) {
				if other.Kill(); restarts {
					r.Kill()
					r.Start()
					n.Run(sim.Soon)
				}
				c.Kill()
			}
			sim.AwaitDelivered(n, from.Send(to, 100))
			to.Kill()
			leaveAlone(a, b, restarted != "the second")
			m := from.Send(to, 100)
			n.Await("the first owner's copy", minute, func() bool { return a.Holds(m) })
			n.Run(20 * second)
			away := n.Confine(from)
			a.LoseDisk()
			for _, r := range to.Home() {
				r.Start()
			}
			sim.AwaitSettled(n)
			leaveAlone(b, a, restarted != "the first")
			away.Heal()
			n.Await("the second owner's copy", 5*minute, func() bool { return b.Holds(m) })
			n.Never("a receipt from the lost disk counted", 2*minute, func() bool { return m.Saved })
		})
	}
}

// Rule 7: the user hears "saved" after the sender's own sync, and a burn may come in between.
func TestSavedIsNotShownOnTheReceiptOfARelayKnownToBeBurned(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 3})
	a, c := to.Home()[0], to.Home()[2]
	sim.AwaitDelivered(n, from.Send(to, 100))
	n.Confine(to)
	c.Kill()
	away := n.Sever(a, sim.Parties(n.Relays)...)
	m := from.Send(to, 100)
	n.Run(second)
	quick := from.Disk.Latency
	from.Disk.Latency, n.Steady = minute, true // a stall could make that twenty minutes
	away.Heal()
	n.AwaitSaved(sim.Soon, m)
	a.Destroy()
	fresh := n.Burn(a)
	cut := n.Confine(fresh)
	n.Publish()
	sim.AwaitRoster(n, sim.Soon, from)
	from.Disk.Latency = quick
	shown := func() bool { return from.States[m] >= report.Saved }
	n.Never("it was shown as saved, with one owner's receipt", 10*minute, shown)
	cut.Heal()
	n.Await("it to be saved anew", 2*minute, shown)
	if unsaved := from.Status().Unsaved; unsaved != 0 {
		t.Errorf("%d messages still count as unsaved", unsaved)
	}
	n.Settle()
}

// The sender's disk is so slow that the message is delivered, and an owner burned, before it tells.
func TestDeliveredMailIsNotShownSavedByARelayKnownToBeBurned(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 3})
	sim.AwaitDelivered(n, from.Send(to, 100))
	to.Kill()
	to.Home()[2].Kill()
	away := n.Sever(to.Home()[0], sim.Parties(n.Relays)...)
	m := from.Send(to, 100)
	n.Run(second)
	quick := from.Disk.Latency
	from.Disk.Latency, n.Steady = 10*minute, true // or one commit in 32 could take hours
	away.Heal()
	n.AwaitSaved(sim.Soon, m)
	to.Start()
	n.AwaitReceived(sim.Soon, m)
	n.Run(sim.Soon)
	n.Burn(to.Home()[0])
	n.Publish()
	sim.AwaitRoster(n, minute, from)
	from.Disk.Latency = quick
	if from.States[m] != report.Queued {
		t.Fatal("the sender told before the burn")
	}
	n.Await("the sender to tell", 20*minute, func() bool { return m.Delivered })
}

// Rule 8: a receipt counts for the letters before it, so those must include any that a burn can
// still take back.
func TestALaterReceiptDoesNotCoverMailWhoseSavingWasTakenBack(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 3})
	a, b, c := to.Home()[0], to.Home()[1], to.Home()[2]
	drops := func(*wire.Upload) bool { return false }
	from.Kill()
	from.Layer = (&sim.Meddler{Speak: func(l host.Link, f wire.Frame) {
		if upload, ok := f.(*wire.Upload); !ok || !drops(upload) {
			l.Send(f)
		}
	}}).Layer
	from.Start()
	sim.AwaitDelivered(n, from.Send(to, 100))
	n.Run(2 * minute) // so that no search holds up "saved"
	n.Confine(to)
	n.Run(second)
	n.Sever(c, a, b)

	// The first is saved without c and not yet shown. Only then does the second get through.
	const slow = 10 * minute
	quick, room, garbled, burned := from.Disk.Latency, c.Disk.Capacity, true, false
	uploads := 0
	c.Disk.Capacity = c.Disk.Used()
	drops = func(f *wire.Upload) bool {
		if f.Letter.After.IsZero() {
			uploads++
			return uploads > 1 && !burned // or the first would reach c by its second way, or by a retry
		}
		if garbled {
			from.Disk.Latency = slow
		}
		return garbled
	}
	first, later := from.Send(to, 100), from.Send(to, 100)
	n.AwaitSaved(sim.Soon, first)
	a.Destroy()
	c.Disk.Capacity, garbled = room, false
	n.Await("the second to reach an owner", sim.Soon, func() bool { return b.Holds(later) })
	n.Run(second)
	if from.States[first] != report.Queued || c.Holds(first) {
		t.Fatal("the first was shown, or reached c, before the burn")
	}

	burned = true
	n.Confine(n.Burn(a))
	n.Publish()
	sim.AwaitRoster(n, sim.Soon, from)
	from.Disk.Latency = quick
	// The commit under way ends first, and the simulated disk now and then takes twenty times its latency.
	committed, stored := false, from.Stored
	from.Stored = func(string, []byte) { committed, from.Stored = true, stored }
	n.Await("the slow commit", 20*slow, func() bool { return committed })
	n.Await("both to be shown as saved", minute, func() bool { return from.States[later] == report.Saved })
	if !c.Holds(first) {
		t.Error("the first is shown as saved, and only one owner has it")
	}
}

// Rule 8. The first message goes with its owners, and the sender is lost as soon as the second is saved.
func TestNoMailIsSavedBehindLettersThatFormerOwnersTookWithThem(t *testing.T) {
	retire := func(n *sim.Network, _, to *sim.Device) {
		old := to.Home()
		for _, r := range old {
			r.Destroy()
			n.WriteOff(r)
		}
		n.RetireCell(old[0].Cell)
		n.Publish()
	}
	burnInTurn := func(n *sim.Network, from, to *sim.Device) {
		old := to.Home()
		sim.DestroyAll(old)
		for _, r := range old[:2] {
			sim.AwaitRoster(n, minute, from)
			n.Burn(r)
			n.Publish()
			n.Run(second / 2)
		}
	}
	for name, c := range map[string]struct {
		remove func(n *sim.Network, from, to *sim.Device)
		stale  bool // the second message leaves before its sender has the roster
	}{
		"retired":                      {retire, false},
		"retired, with a stale sender": {retire, true},
		"burned one at a time":         {burnInTurn, false},
	} {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			away := n.Confine(to)
			n.AwaitSaved(minute, from.Send(to, 100))
			n.Run(second)
			n.Lossy = true
			from.Hold.Set(c.stale)
			c.remove(n, from, to)
			if !c.stale {
				sim.AwaitRoster(n, minute, from)
			}
			n.Run(second / 2)
			from.Send(to, 100)
			from.DestroyWhenSaved()
			if c.stale {
				n.Run(second / 2)
				from.Hold.Set(false)
				from.Import(n.Bundle)
			}
			n.AwaitSaved(2*minute, n.Messages...)
			away.Heal()
			to.Import(n.Bundle)
			n.AwaitReceived(2*minute, n.Messages...)
		})
	}
}

// The first message's ack reaches only owners that are then lost. Both ends forget it, so nobody
// could fill a gap before the second.
func TestMailDoesNotStallWhenAMoveLosesAnAckAndBothEndsAreRestored(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	fromBackup, toBackup := sim.BackUpAndRestart(from), sim.BackUpAndRestart(to)
	away := n.Confine(to)
	first := from.Send(to, 100)
	n.AwaitSaved(minute, first)
	n.Run(second)
	apart := n.Confine(from)
	away.Heal()
	n.AwaitReceived(minute, first)
	n.Run(second)
	away = n.Confine(to)
	old := to.Home()
	for _, r := range old {
		r.Destroy()
		n.WriteOff(r)
	}
	n.RetireCell(old[0].Cell)
	n.Publish()
	from.Import(n.Bundle)
	n.Run(second)
	last := from.Send(to, 100)
	apart.Heal()
	from.NetworkChanged()
	n.Await("the second message to be saved", minute, func() bool { return last.Saved })
	from.Restore(fromBackup)
	to.Restore(toBackup)
	away.Heal()
	to.Import(n.Bundle)
	n.AwaitReceived(2*minute, last)
}

// Rule 20: the recipient takes nothing behind a large body until it has that body.
func TestNoMailIsSavedBehindABodyThatFormerOwnersTookWithThem(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		n, from, to := sim.Script(t, sim.Config{Cells: 3})
		away := n.Confine(to)
		n.AwaitSaved(minute, from.Send(to, 200_000), from.Send(to, 100))
		n.Run(second)
		n.Lossy = true
		old := to.Home()
		for _, r := range old {
			r.Destroy()
			n.WriteOff(r)
		}
		from.Radio = &world.Radio{Rate: 8000}
		n.ReplaceCell(old[0].Cell)
		n.Publish()
		sim.AwaitRoster(n, minute, from)
		if restarts {
			from.Kill()
			from.Start()
		}
		from.Send(to, 100)
		from.DestroyWhenSaved()
		n.AwaitSaved(3*minute, n.Messages...)
		away.Heal()
		to.Import(n.Bundle)
		n.AwaitReceived(2*minute, n.Messages...)
	}
}

// The attachment is saved before a restart, and the text's ack overtakes its receipts after it.
func TestAMessageSavedAcrossARestartNamesItsRelays(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.AwaitReceived(sim.Soon, from.Send(to, 100))
	to.SetFetchLimit(1)
	away := n.Confine(to)
	for _, r := range n.Relays {
		r.Kill()
		r.Layer = (&sim.Meddler{Speak: func(l host.Link, f wire.Frame) {
			if _, isReceipt := f.(*wire.Receipts); !isReceipt {
				l.Send(f)
			}
		}}).Layer
		r.Start()
	}
	m := from.SendFile(to, sim.PhotoSize)
	n.Never("the text was saved", minute, func() bool { return m.Saved })
	from.Kill()
	from.Start()
	away.Heal()
	n.Await("the message to be shown as saved", 5*minute, func() bool { return len(m.Vouchers) >= 2 })
}

// Rule 7 holds for each part: the letter is saved under the sender's roster, and its file under the next.
func TestAFilesReceiptFromTheFutureWaitsForItsRoster(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 3})
	sim.AwaitDelivered(n, from.Send(to, 100))
	n.Confine(to)
	sim.Radio(from, 100, 100*milli)
	from.Hold.Set(true)
	m := from.SendFile(to, 200_000)
	n.Run(5 * second)
	for _, r := range to.Home() {
		if !r.Holds(m) || m.Saved {
			t.Fatalf("%s lacks the letter, or the file is there already", r)
		}
	}
	n.Renew()
	n.Publish()
	n.Never("a receipt for another roster counted", 2*minute, func() bool { return m.Saved })
	from.Hold.Set(false)
	n.AwaitSaved(minute, m)
}

// Rule 7: a device cannot tell that from a seized cell and a mirror that has missed the burn.
func TestMailIsDeliveredButNotSavedWhileTheOtherOfTwoCellsIsDown(t *testing.T) {
	n, d, other := sim.Script(t, sim.Config{Cells: 2})
	for _, r := range other.Home() {
		r.Kill()
	}
	n.Await("the device to say that it may be cut off", minute, func() bool { return d.Status().CutOff })
	for range 20 {
		n.AwaitReceived(2*second, d.Send(d, 100))
		n.Run(7 * second)
	}
	d.CutPower()
	d.Start()
	n.AwaitReceived(sim.Soon, d.Send(d, 100))
}

func TestASeizedCellOfTwoShowsNothingSaved(t *testing.T) {
	for name, c := range map[string]struct {
		mirror string
		page   func(n *sim.Network) []byte
	}{
		"the mirror is stale":        {sim.MirrorURL, func(n *sim.Network) []byte { return n.Bundle.Bytes() }},
		"the mirror is blocked":      {sim.MirrorURL, nil},
		"it serves something else":   {sim.MirrorURL, func(*sim.Network) []byte { return []byte("<h1>Blocked</h1>") }},
		"anyone could answer for it": {"http://mirror.test/roster", func(n *sim.Network) []byte { return n.Bundle.Bytes() }},
	} {
		t.Run(name, func(t *testing.T) {
			n, d, _ := sim.Script(t, sim.Config{Cells: 2})
			n.Sign(func(r *roster.Roster) { r.Mirrors = []string{c.mirror} })
			n.Publish()
			sim.AwaitRoster(n, minute, d)
			seized := d.Home()
			open := sim.Parties(seized)
			if c.page != nil {
				n.Mirror.Page, open = c.page(n), append(open, n.Mirror)
			}
			n.Confine(d, open...)
			for _, r := range seized {
				r.Turn("freeze", "drop")
			}
			n.Sever(seized[0], sim.OtherCells(n, seized[0])...)
			n.Sever(seized[1], sim.OtherCells(n, seized[0])...)
			n.Sever(seized[2], sim.OtherCells(n, seized[0])...)
			n.Run(2 * minute)
			m := d.Send(d, 100)
			n.Never("a seized cell showed mail saved", 3*minute, func() bool { return m.Saved || !d.Status().CutOff })
		})
	}
}

// The mirror has been forgotten, so only the search of the other cell can find the roster.
func TestAStaleMirrorEndsNoSearch(t *testing.T) {
	n, d, other := sim.Script(t, sim.Config{Cells: 2})
	seized := d.Home()
	for _, r := range seized {
		r.Turn("freeze")
		n.Sever(r, sim.OtherCells(n, r)...)
	}
	n.Run(2 * minute)
	n.ReplaceCell(seized[0].Cell)
	n.Publish(other.Home()...)
	sim.AwaitRoster(n, minute, d)
}

package relay_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
	"tideline.example/driftwood/roster/rostertest"
)

func replaced(n *sim.Network, d *sim.Device) *sim.Device {
	d.Destroy()
	next := d.Replace()
	next.Kill()
	n.PublishCards(next.Card)
	n.Run(sim.Soon)
	return next
}

func awaitGap(n *sim.Network, d *sim.Device) {
	n.Await("a gap to be reported", minute, func() bool { return len(d.Gaps()) > 0 })
}

func TestStrandedMailIsReportedByOwnersThatAreNewSinceTheLoss(t *testing.T) {
	for name, move := range map[string]func(*sim.Network, *sim.Device){
		"in a replaced cell":   func(n *sim.Network, d *sim.Device) { n.ReplaceCell(d.Home()[0].Cell) },
		"after a retired cell": func(n *sim.Network, d *sim.Device) { n.RetireCell(d.Home()[0].Cell) },
		"in an added cell":     func(n *sim.Network, d *sim.Device) { sim.AddHomeFor(n, d) },
		"after two burns": func(n *sim.Network, d *sim.Device) {
			n.Burn(d.Home()[0])
			n.Publish()
			sim.AwaitSettled(n)
			n.Burn(d.Home()[1])
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			to.Kill()
			sim.SaveAndVanish(n, from, to, 3)
			n.PublishCards(from.Revoke())
			next := replaced(n, to)
			move(n, next)
			n.Publish()
			sim.AwaitSettled(n)
			next.Start()
			awaitGap(n, next)
		})
	}
}

func TestStrandedMailIsReportedThoughItsRestoredSenderWritesOn(t *testing.T) {
	for name, writesToTheLostPhone := range map[string]bool{"to the replacement": false, "to both phones": true} {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			sim.AwaitDelivered(n, from.Send(to, 100))
			to.Kill()
			backup := from.Backup()
			n.AwaitSaved(sim.Soon, sim.SendSome(from, to, 3, 100)...)
			from.Restore(backup)
			if writesToTheLostPhone {
				n.AwaitSaved(minute, from.Send(to, 100))
			}
			next := replaced(n, to)
			next.Start()
			n.Run(minute)
			n.AwaitReceived(minute, from.Send(next, 100))
			awaitGap(n, next)
		})
	}
}

func TestAFileThatALostPhoneAwaitedIsReportedUnlessItComesAgain(t *testing.T) {
	for _, senderStays := range []bool{false, true} {
		n, from, to := sim.Script(t, sim.Config{Cells: 2})
		to.SetFetchLimit(1000)
		photo := from.SendFile(to, sim.PhotoSize)
		n.AwaitReceived(sim.Soon, photo)
		n.AwaitSaved(sim.Soon, photo)
		n.Run(sim.Soon)
		if !senderStays {
			from.Destroy()
		}
		next := replaced(n, to)
		next.Start()
		n.Run(2 * minute)
		if told := len(next.Gaps()) > 0; told == senderStays {
			t.Errorf("its sender stays: %v. The gaps are %+v", senderStays, next.Gaps())
		}
	}
}

// outlive revokes a phone, and lets the time pass for which its mail is kept.
func outlive(n *sim.Network, lost *sim.Device) {
	n.Lossy = true // only to spare a month of audits
	lost.Destroy()
	n.PublishCards(lost.Revoke())
	n.Run(minute)
	passDays(n, 16, 16)
}

// passDays has a new roster published before and after each stretch.
func passDays(n *sim.Network, stretches ...time.Duration) {
	n.Config.Life = rostertest.MaxLife
	for _, days := range slices.Insert(stretches, 0, 0) {
		n.Skip(days * day)
		n.Renew()
		n.Publish()
		n.Run(minute)
	}
}

func TestAPhoneThatComesAfterThePurgeIsToldOfStrandedMail(t *testing.T) {
	settle := func(n *sim.Network) { n.Publish(); sim.AwaitSettled(n) }
	for name, move := range map[string]func(*sim.Network, *sim.Device){
		"by the same owners": func(*sim.Network, *sim.Device) {},
		"in a replaced cell": func(n *sim.Network, d *sim.Device) {
			old := d.Home()
			n.ReplaceCell(old[0].Cell)
			settle(n)
			sim.DestroyAll(old)
		},
		"in an added cell": func(n *sim.Network, d *sim.Device) { sim.AddHomeFor(n, d); settle(n) },
		"after three burns": func(n *sim.Network, d *sim.Device) {
			for _, r := range d.Home() {
				r.Destroy()
				n.Burn(r)
				settle(n)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			to.Kill()
			m := sim.SaveAndVanish(n, from, to, 3)[0]
			outlive(n, to)
			if to.Home()[0].Holds(m) {
				t.Fatal("the mail is not purged")
			}
			move(n, to)
			replaced(n, to).Start()
			awaitGap(n, n.Bearers[to.Identity.Name])
		})
	}
}

func TestPurgedMailIsNoGapIfItsSenderSendsItAgain(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	to.Kill()
	m := from.Send(to, 100)
	n.AwaitSaved(minute, m)
	outlive(n, to)
	next := replaced(n, to)
	n.Run(5 * minute)
	next.Start()
	n.AwaitReceived(minute, m)
	n.Never("a gap was reported", 5*minute, func() bool { return len(next.Gaps()) > 0 })
}

func TestOneLiarsNoteOfStrandedMailIsNotBelieved(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	note := &wire.StrandedNotes{Items: []wire.StrandedNote{{To: to.Identity.Name, From: from.Identity.Name}}}
	for _, cell := range n.Bundle.Roster.Cells {
		n.Cell(cell.Name)[0].Tap().Speak = func(l host.Link, f wire.Frame) {
			if l.Send(f); n.ByKey[l.Peer()] != nil {
				l.Send(note)
			}
		}
	}
	n.Run(minute)
	next := replaced(n, to)
	next.Start()
	n.Never("a gap was reported", 2*minute, func() bool { return len(next.Gaps()) > 0 })
}

func expectNoGapAtNextStart(n *sim.Network, d *sim.Device) {
	d.Kill()
	passDays(n, 1)
	d.Start()
	n.Never("a gap was reported", 2*minute, func() bool { return len(d.Gaps()) > 0 })
}

// Each new owner keeps the lost phone's letter for a month from the day on which it got it.
func TestMailThatWasSentAgainIsNoGapOnceItsAckIsOld(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	n.Lossy = true // only to spare a month of audits
	to.Kill()
	m := from.Send(to, 100)
	n.AwaitSaved(minute, m)
	next := replaced(n, to)
	next.Start()
	n.AwaitReceived(minute, m)
	sim.AwaitDelivered(n, from.Send(next, 100))
	for range 2 {
		passDays(n, 17)
		sim.ReplaceHome(n, next)
	}
	expectNoGapAtNextStart(n, next)
}

func TestFormerOwnersDoNotBringAnEndedNoteBack(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	to.Kill()
	m := from.Send(to, 100)
	n.AwaitSaved(minute, m)
	outlive(n, to)
	sim.AddHomeFor(n, to)
	n.Publish()
	sim.AwaitSettled(n)
	next := replaced(n, to)
	n.Run(5 * minute)
	next.Start()
	n.AwaitReceived(minute, m)
	sim.AwaitDelivered(n, from.Send(next, 100))
	passDays(n, 17, 17)
	expectNoGapAtNextStart(n, next)
}

// startAfterHastyBurns starts a new phone whose owners have settled with none of its predecessor's mail. It returns the burned relays, which are off.
func startAfterHastyBurns(t *testing.T) (n *sim.Network, next *sim.Device, burned []*sim.Relay) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.Lossy = true
	to.Kill()
	sim.SaveAndVanish(n, from, to, 1)
	burned = to.Home()
	for _, r := range burned {
		r.Kill()
		n.Burn(r)
	}
	n.Publish()
	n.Run(2 * minute)
	next = replaced(n, to)
	next.Start()
	return n, next, burned
}

func TestStrandedMailThatBurnedRelaysHandInLateIsReported(t *testing.T) {
	n, next, burned := startAfterHastyBurns(t)
	n.Run(minute)
	startAll(burned)
	n.Await("a gap to be reported", 2*minute, func() bool { return len(next.Gaps()) > 0 })
}

func TestANewPhoneAsksEverLessOftenIfBurnedRelaysNeverReturn(t *testing.T) {
	n, next, _ := startAfterHastyBurns(t)
	questions := sim.Tally(n, func(from, _ *world.Node, f wire.Frame) int {
		if _, is := f.(*wire.Senders); is && from == next.Node {
			return 1
		}
		return 0
	})
	n.Run(2 * time.Hour)
	if rounds := *questions / len(next.Home()); rounds > 12 {
		t.Errorf("it asked its owners %d times", rounds)
	}
}

// Mail from a restored sender has the phone look again, which moves its later looks within the half minute for which owners wait.
func TestStrandedMailIsReportedSoonAfterItsSenderHasHadItsTime(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	other := sim.Bystander(n, from, to)
	n.ByCommand = true
	other.Restore(sim.BackUpAndRestart(other))
	to.Kill()
	sim.SaveAndVanish(n, from, to, 3)
	next := to.Replace()
	n.PublishCards(next.Card)
	other.Send(next, 100)
	n.Await("a gap to be reported", timers.SenderAway+12*time.Second, func() bool { return len(next.Gaps()) > 0 })
}

// The waits between questions had grown while only the liar was in reach.
func TestStrandedMailIsReportedOnceOwnersBesideASilentOneAreInReach(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.Kill()
	sim.SaveAndVanish(n, from, to, 3)
	next, liar := replaced(n, to), to.Home()[0]
	liar.Tap().Speak = func(l host.Link, f wire.Frame) {
		if _, lists := f.(*wire.Senders); !lists {
			l.Send(f)
		}
	}
	next.Start()
	n.Run(2 * time.Second)
	for _, r := range to.Home()[1:] {
		r.Kill()
	}
	n.Run(11 * minute)
	for _, r := range to.Home()[1:] {
		r.Start()
	}
	n.Await("every owner to be in reach", 5*minute, func() bool { return len(next.Status().Connected) == 3 })
	n.Await("a gap to be reported", minute, func() bool { return len(next.Gaps()) > 0 })
}

package endpoint_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestARecipientThatLosesPowerAtAnyMomentDecidesOnce(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.Disk.Latency = 100 * time.Millisecond
	for after := time.Duration(0); after < 400*time.Millisecond; after += 10 * time.Millisecond {
		messages := []*sim.Message{from.Send(to, 100), from.Send(to, 9000)}
		n.Run(after)
		to.CutPower()
		to.Start()
		n.AwaitReceived(minute, messages...)
	}
	n.Settle()
}

func TestAllMailOfASenderThatIsRestoredTwiceArrives(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.AwaitReceived(sim.Soon, sim.SendSome(from, to, 2, 100)...)
	away := n.Confine(from)
	queued := from.Send(to, 100)
	n.Run(second)
	backup := from.Backup()
	away.Heal()
	n.AwaitReceived(minute, append(sim.SendSome(from, to, 2, 100), queued)...)
	n.Skip(6 * day)
	n.Burn(from.Home()[0])
	n.Publish()
	sim.AwaitRoster(n, minute, from)

	n.Confine(to)
	waiting := from.Send(to, 100)
	n.AwaitSaved(minute, waiting)
	for range 2 {
		from.Restore(backup)
		n.AwaitSaved(minute, sim.SendSome(from, to, 3, 100)...)
	}
	n.Settle()
	n.AwaitReceived(0, n.Messages...)
}

func TestARestoredRecipientGoesOnAndReportsTheGap(t *testing.T) {
	for name, meanwhile := range map[string]func(n *sim.Network, from, to *sim.Device){
		"within one run": func(n *sim.Network, from, to *sim.Device) {
			n.AwaitReceived(sim.Soon, sim.SendSome(from, to, 3, 100)...)
		},
		"many runs on": func(n *sim.Network, from, to *sim.Device) {
			for range 12 {
				from.Kill()
				from.Start()
				n.AwaitReceived(minute, from.Send(to, 100))
			}
		},
		"after its cell was replaced": func(n *sim.Network, from, to *sim.Device) {
			n.AwaitReceived(sim.Soon, sim.SendSome(from, to, 3, 100)...)
			sim.ReplaceHome(n, to)
		},
		"after its cell was lost": func(n *sim.Network, from, to *sim.Device) {
			sim.AwaitDelivered(n, sim.SendSome(from, to, 3, 100)[2])
			old := to.Home()
			sim.DestroyAll(old)
			n.ReplaceCell(old[0].Cell)
			n.Publish()
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			n.AwaitReceived(sim.Soon, from.Send(to, 100))
			backup := to.Backup()
			meanwhile(n, from, to)
			n.Run(sim.Soon)
			to.Restore(backup)
			n.AwaitReceived(2*minute, sim.SendSome(from, to, 2, 100)...)
			if gaps := to.Gaps(); len(gaps) == 0 || gaps[0].From != from.Identity.Name || gaps[0].After != 1 {
				t.Errorf("the gaps are %+v", gaps)
			}
			n.Settle()
		})
	}
}

func TestARecipientRestoredInTheMiddleOfALargeBodyGetsAllOfIt(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	backup := to.Backup()
	sim.Thin(to)
	large := from.Send(to, 200_000)
	fetched := countBytes(n, to)
	n.Await("half of it to come", minute, func() bool { return *fetched > 100_000 })
	to.Restore(backup)
	text := from.Send(to, 100)
	n.AwaitReceived(3*minute, text)
	sim.WantInbox(t, to, large, text)
	if len(to.Gaps()) > 0 {
		t.Errorf("the gaps are %v", to.Gaps())
	}
}

func TestBothEndsAreRestored(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	backups := []sim.Backup{1: to.Backup()}
	sim.AwaitDelivered(n, from.Send(to, 100))
	n.Run(2 * second)
	backups[0] = from.Backup()
	for range 10 {
		from.Kill()
		from.Start()
		n.AwaitReceived(minute, from.Send(to, 100))
	}
	n.Await("all to be delivered", minute, func() bool { return from.Status().Undelivered == 0 })
	from.Restore(backups[0])
	to.Restore(backups[1])
	n.Confine(to)
	messages := sim.SaveAndVanish(n, from, to, 2)
	n.Settle()
	n.AwaitReceived(0, messages...)
	if len(to.Gaps()) != 1 {
		t.Errorf("the gaps are %+v", to.Gaps())
	}
}

func TestARelaysStateForAPairStaysBounded(t *testing.T) {
	for _, restored := range []bool{false, true} {
		n, from, to := sim.Script(t, sim.Config{Cells: 1})
		sim.AwaitDelivered(n, from.Send(to, 100))
		backup := from.Backup()
		rowsAfter := func(restarts int) (rows int) {
			for range restarts {
				from.Kill()
				if restored {
					from.Restore(backup)
				}
				from.Start()
				sim.AwaitDelivered(n, from.Send(to, 100))
			}
			n.Run(minute)
			for _, r := range to.Home() {
				table := maps.Clone(r.Disk.Table())
				// Kept answers, and the marks of their serials, have bounds of their own, which package mailbox tests.
				maps.DeleteFunc(table, func(key string, _ []byte) bool { return key[0] == node.AnswerTable || key[0] == node.SerialTable })
				rows = max(rows, len(table))
			}
			return rows
		}
		if early, late := rowsAfter(20), rowsAfter(60); late > early {
			t.Errorf("restored=%v: a relay has %d rows after 20 restarts, and %d after 80", restored, early, late)
		}
	}
}

// breaks are the ways in which a name goes on from another folder. Each returns the device that bears it.
var breaks = map[string]func(d *sim.Device, b sim.Backup) *sim.Device{
	"restored": func(d *sim.Device, b sim.Backup) *sim.Device { d.Restore(b); return d },
	"emptied":  func(d *sim.Device, _ sim.Backup) *sim.Device { d.Empty(); return d },
	"replaced": func(d *sim.Device, _ sim.Backup) *sim.Device {
		d.Destroy()
		next := d.Replace()
		d.Net.PublishCards(next.Card)
		return next
	},
}

func TestARestoredRecipientReportsAGapFromASenderThatWasReplacedSince(t *testing.T) {
	for _, restored := range []bool{true, false} {
		n, from, to := sim.Script(t, sim.Config{Cells: 2})
		n.AwaitReceived(sim.Soon, from.Send(to, 100))
		backup := sim.BackUpAndRestart(to)
		sim.AwaitDelivered(n, sim.SendSome(from, to, 3, 100)[2])
		n.Run(second)
		from = breaks["replaced"](from, sim.Backup{})
		if restored {
			to.Restore(backup)
		}
		n.Run(sim.Soon)
		n.AwaitReceived(minute, from.Send(to, 100))
		if gaps := to.Gaps(); restored && (len(gaps) != 1 || gaps[0].From != from.Identity.Name) || !restored && len(gaps) > 0 {
			t.Errorf("restored: %v, and the gaps are %v", restored, gaps)
		}
	}
}

// The survey and the polls have one share of the link, and the polls alone fill it for many minutes.
func TestARestoredDevicesSurveyDoesNotWaitBehindItsPolls(t *testing.T) {
	n, _, to := sim.Script(t, sim.Config{Cells: 1, Devices: 21})
	senders := slices.DeleteFunc(slices.Clone(n.Devices), func(d *sim.Device) bool { return d == to })
	var waiting []*sim.Message
	for _, d := range absentees(n, 400) {
		waiting = append(waiting, to.Send(d, 100))
	}
	n.AwaitSaved(5*minute, waiting...)
	backup := sim.BackUpAndRestart(to)
	for _, d := range senders {
		sim.AwaitDelivered(n, d.Send(to, 100))
	}
	to.Restore(backup)
	n.Await("every gap", 90*second, func() bool { return len(gapSenders(to, false)) == len(senders) })
}

// Each start's mark is filed under the device's own name, and must not hide the mail that it wrote to itself.
func TestARestoredDeviceReportsTheMailThatItSentItself(t *testing.T) {
	n, _, d := sim.Script(t, sim.Config{Cells: 1, Devices: 2})
	backup := sim.BackUpAndRestart(d)
	sim.AwaitDelivered(n, d.Send(d, 100))
	sim.BackUpAndRestart(d)
	n.Run(5 * second)
	d.Restore(backup)
	n.Await("the gap", 90*second, func() bool { return len(gapSenders(d, false)) == 1 })
}

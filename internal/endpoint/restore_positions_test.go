package endpoint_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestPositionsGoOnAboveThoseOfALostFolder(t *testing.T) {
	meanwhile := map[string]func(n *sim.Network, d *sim.Device){
		"at once":          func(*sim.Network, *sim.Device) {},
		"after a new cell": sim.ReplaceHome,
		"after its mailbox moved": func(n *sim.Network, d *sim.Device) {
			old := d.Home()
			sim.AddHomeFor(n, d)
			n.Publish()
			sim.AwaitSettled(n)
			for _, r := range old {
				n.Sever(r, sim.Parties(d.Home())...)
			}
		},
	}
	for how, lose := range breaks {
		for when, change := range meanwhile {
			t.Run(how+" "+when, func(t *testing.T) {
				n, from, to := sim.Script(t, sim.Config{Cells: 2})
				n.AwaitReceived(sim.Soon, from.Send(to, 100))
				backup := sim.BackUpAndRestart(to)
				sim.AwaitDelivered(n, sim.SendSome(from, to, 180, 100)[179])
				last := to.Endpoint.Inbox(180, 1)[0]
				to.Kill()
				change(n, to)
				n.Cuts = nil
				to = lose(to, backup)
				n.AwaitReceived(2*minute, from.Send(to, 100))
				if err := to.Endpoint.CheckPosition(last.Pos, ""); err != nil || len(to.Endpoint.Inbox(last.Pos, 9)) != 1 {
					t.Errorf("a script at %d gets %v, and the inbox's positions are %v", last.Pos, err, to.Places)
				}
				if _, err := to.Endpoint.CheckCursor(last.Cursor); err == nil || to.Endpoint.CheckPosition(last.Pos, last.ID) == nil {
					t.Error("a script may go on from a message that this inbox never had")
				}
				if restored := to.Status().Restored; restored != (how != "replaced") {
					t.Errorf("it says that it was restored: %v", restored)
				}
			})
		}
	}
}

func TestAScriptGetsAnErrorWhenLiarsHideTheRollback(t *testing.T) {
	for _, count := range []int{3, 8} { // short of the script's position, and past it
		n, from, to := sim.Script(t, sim.Config{Cells: 2})
		backup := sim.BackUpAndRestart(to)
		sim.AwaitDelivered(n, sim.SendSome(from, to, 5, 100)[4])
		last := to.Endpoint.Inbox(4, 1)[0]
		to.Kill()
		hiding := true
		for _, r := range to.Home() {
			sim.Meddle(r, func(l host.Link, f wire.Frame) {
				if _, shows := f.(*wire.Shown); !shows || !hiding {
					l.Send(f)
				}
			})
		}
		n.Lossy = true
		n.Run(sim.Soon)
		to.Restore(backup)
		n.AwaitReceived(minute, sim.SendSome(sim.Bystander(n, from, to), to, count, 100)...)
		for range 2 {
			if _, err := to.Endpoint.CheckCursor(last.Cursor); err == nil || to.Endpoint.CheckPosition(last.Pos, last.ID) == nil {
				t.Errorf("a script may go on from %d, and the inbox's positions are %v", last.Pos, to.Places)
			}
			hiding = false
			to.NetworkChanged()
			n.Run(sim.Soon)
		}
	}
}

func TestOneLiarCannotMakeAReplacementUseOldPositions(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	sim.AwaitDelivered(n, sim.SendSome(from, to, 5, 100)[4])
	liar := to.Home()[0]
	sim.Meddle(liar, func(l host.Link, f wire.Frame) {
		if shown, ok := f.(*wire.Shown); ok {
			shown.Replaces = false
		}
		l.Send(f)
	})
	to = breaks["replaced"](to, sim.Backup{})
	to.Kill()
	m := from.Send(to, 100)
	n.AwaitSaved(minute, m)
	honest := n.Sever(to, sim.Parties(to.Home()[1:])...)
	to.Start()
	n.Run(3 * second)
	honest.Heal()
	n.AwaitReceived(minute, m)
	if got := to.Endpoint.Inbox(5, 9); len(got) != 1 {
		t.Errorf("the inbox's positions are %v", to.Places)
	}
}

func TestAnOrdinaryRestartOrPowerCutIsNoRestore(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.Disk.Latency = 50 * time.Millisecond
	for wait := time.Duration(0); wait < 400*time.Millisecond; wait += 10 * time.Millisecond {
		from.Send(to, 100)
		to.CutPower()
		to.Start()
		n.Run(wait)
	}
	n.Settle()
	if s := to.Status(); s.Restored || s.Copied || s.InboxPos != 40 {
		t.Errorf("its status is %+v", s)
	}
}

func TestPositionsGoOnAboveThoseOfAFolderThatWasLostWithItsCell(t *testing.T) {
	for _, how := range []string{"restored", "replaced"} {
		t.Run(how, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			n.ByCommand, n.Lossy = true, true
			for range 2 {
				backup := sim.BackUpAndRestart(to)
				sim.AwaitDelivered(n, sim.SendSome(from, to, 180, 100)[179])
				last := to.Places[len(to.Places)-1]
				to.Kill()
				old := to.Home()
				sim.DestroyAll(old)
				n.ReplaceCell(old[0].Cell)
				n.Publish()
				n.PublishCards(from.Card, to.Card)
				to = breaks[how](to, backup)
				n.AwaitReceived(2*minute, from.Send(to, 100))
				if next := to.Places[len(to.Places)-1]; next <= last || to.Endpoint.CheckPosition(last, "") != nil {
					t.Fatalf("the lost folder had reached %d, and a new message is at %d", last, next)
				}
			}
		})
	}
}

// The cell is split while the old phone takes its last mail, and the new phone is on the other side.
func TestStaleOwnersCannotMakeAReplacementUseOldPositions(t *testing.T) {
	for _, c := range []struct{ stale, phones int }{{1, 1}, {2, 3}} {
		t.Run(fmt.Sprint(c.stale), func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 1})
			other := sim.Bystander(n, from, to)
			stale, current := to.Home()[:c.stale], sim.Parties(to.Home()[c.stale:])
			for range c.phones {
				sim.AwaitDelivered(n, from.Send(to, 100))
				n.Run(sim.Soon)
				for _, r := range stale {
					n.Sever(r, slices.Concat(current, []sim.Party{from, to})...)
				}
				n.Sever(other, current...)
				n.AwaitReceived(minute, sim.SendSome(from, to, 120, 100)...)
				used := lastPlace(to)
				to = breaks["replaced"](to, sim.Backup{})
				n.Sever(to, current...)
				n.Run(second) // a letter for the old key would need two owners' word before it is sealed again
				n.AwaitReceived(2*minute, other.Send(to, 100))
				if lastPlace(to) <= used {
					t.Fatalf("the old phone had reached %d, and a new message is at %d", used, lastPlace(to))
				}
				n.Cuts = nil
				n.Run(minute)
			}
		})
	}
}

func TestStaleOwnersCannotMakeARestoredDeviceUseOldPositions(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	n.ByCommand = true
	other, current := sim.Bystander(n, from, to), to.Home()[2]
	backup := sim.BackUpAndRestart(to)
	sim.AwaitDelivered(n, from.Send(to, 100))
	n.Run(sim.Soon)
	for _, r := range to.Home()[:2] {
		n.Sever(r, current, from, to)
	}
	n.Sever(other, current)
	n.AwaitReceived(minute, sim.SendSome(from, to, 250, 100)...)
	used := lastPlace(to)
	n.Cuts = nil
	n.Confine(current)
	from.Destroy()
	to.Restore(backup)
	n.Lossy = true
	n.AwaitReceived(2*minute, other.Send(to, 100))
	if lastPlace(to) <= used {
		t.Errorf("the lost folder had reached %d, and a new message is at %d", used, lastPlace(to))
	}
}

// standbyBesideOneOwner restores a backup, and has the standby take mail that only one owner knows of. It then
// restores the backup again without that owner, and returns the first standby's positions and the second's first.
func standbyBesideOneOwner(t *testing.T, seen, replacement bool) (used []uint64, next uint64) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	if replacement {
		to = breaks["replaced"](to, sim.Backup{})
		n.Run(minute)
	}
	n.ByCommand = true
	other, current := sim.Bystander(n, from, to), to.Home()[2]
	backup := sim.BackUpAndRestart(to)
	if seen {
		to.Restore(backup)
		n.Run(minute)
	}
	for _, r := range to.Home()[:2] {
		n.Sever(r, current, from, to)
	}
	n.Sever(other, current)
	if !seen {
		to.Restore(backup)
	}
	n.AwaitReceived(2*minute, sim.SendSome(from, to, 250, 100)...)
	used = slices.Clone(to.Places)
	n.Cuts = nil
	n.Confine(current)
	from.Destroy()
	to.Restore(backup)
	n.Lossy, to.Unwatched = true, true
	other.Send(to, 100)
	n.Run(2 * minute)
	inbox := to.Endpoint.Inbox(0, 1)
	if len(inbox) == 0 {
		t.Fatal("the second standby has no mail")
	}
	return used, inbox[0].Pos
}

func TestASecondRestoreOfOneBackupGoesOnAboveTheFirst(t *testing.T) {
	for _, replacement := range []bool{false, true} {
		t.Run(fmt.Sprint(replacement), func(t *testing.T) {
			if used, next := standbyBesideOneOwner(t, true, replacement); next <= slices.Max(used) {
				t.Errorf("the lost standby had reached %d, and a new message is at %d", slices.Max(used), next)
			}
		})
	}
}

func TestASecondRestoreAvoidsThePositionsOfAFirstThatNobodyKnowsOf(t *testing.T) {
	if used, next := standbyBesideOneOwner(t, false, false); slices.Contains(used, next) {
		t.Errorf("a new message is at %d, which the lost standby had used", next)
	}
}

// replaceAcrossADisowning loses a phone with the given serial, and checks where the next one's inbox starts.
func replaceAcrossADisowning(t *testing.T, serial uint64, meanwhile func(*sim.Network, *sim.Device)) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	from.Unwatched = true
	replace := func(old *sim.Device, serial uint64) (next *sim.Device, position uint64) {
		next = n.NewDevice(old.Identity.Name, serial)
		old.Revoked, next.Unwatched = true, true
		n.PublishCards(next.Card)
		next.Start()
		n.Run(minute)
		from.Send(next, 100)
		n.Await("its first message", minute, func() bool { return len(next.Endpoint.Inbox(0, math.MaxInt)) > 0 })
		return next, next.Endpoint.Inbox(0, 1)[0].Pos
	}
	to.Destroy()
	lost, used := replace(to, serial)
	n.Run(minute)
	lost.Destroy()
	meanwhile(n, lost)
	disownAndAdopt(n, from, lost)
	if _, first := replace(lost, 2); first <= used {
		t.Errorf("the new phone starts at %d, and the lost one had come to %d", first, used)
	}
}

func TestAReplacementAfterADisowningGoesOnAboveTheLostPhone(t *testing.T) {
	const afterTheFirstRelease = 1 << 33
	for _, serial := range []uint64{2, afterTheFirstRelease} {
		replaceAcrossADisowning(t, serial, func(*sim.Network, *sim.Device) {})
	}
}

func TestAReplacementAfterADisowningGoesOnAboveAPhoneThatWasLostWithItsCell(t *testing.T) {
	replaceAcrossADisowning(t, 3, func(n *sim.Network, lost *sim.Device) {
		sim.DestroyAll(lost.Home())
		n.WriteOffLosses()
		sim.ReplaceHome(n, lost)
	})
}

func TestAPositionWhoseMessageTheFirstReleaseDeletedStaysGood(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	sim.AwaitDelivered(n, sim.SendSome(from, to, 2, 100)[1])
	n.Run(sim.Soon)
	last := to.Endpoint.Inbox(1, 1)[0]
	to.Kill()
	table := to.Disk.Table()
	delete(table, string(rows.PositionKey(rows.InboxTable, last.Pos)))
	delete(table, string([]byte{rows.PastTable}))
	table[string(rows.Converted.Key())] = []byte{1}
	to.Unwatched = true
	to.Start()
	sim.AwaitDelivered(n, from.Send(to, 100))
	if err := to.Endpoint.CheckPosition(last.Pos, ""); err != nil {
		t.Error(err)
	}
	if to.Endpoint.CheckPosition(last.Pos+1, last.ID) == nil {
		t.Error("a position that only a later folder can have used passes too")
	}
}

func TestADeviceThatIsRestoredFromASnapshotGoesOnAboveTheLostRun(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.ByCommand = true
	n.Run(sim.Soon)
	backup := to.Snapshot()
	for range 101 {
		sim.AwaitDelivered(n, from.Send(to, 100))
	}
	to.Restore(backup)
	n.AwaitReceived(2*minute, from.Send(to, 100))
	if pos := to.Endpoint.Inbox(0, 1)[0].Pos; pos <= 101 {
		t.Errorf("position %d is used again", pos)
	}
}

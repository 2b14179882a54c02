package endpoint_test

import (
	"fmt"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/testkit/sim"
)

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

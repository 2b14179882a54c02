package endpoint_test

import (
	"slices"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/testkit/sim"
)

func lastPlace(d *sim.Device) uint64 { return d.Places[len(d.Places)-1] }

// Nobody tells the device, and the mail that it has lost is from a sender that writes no more.
func TestASnapshotOfARunningDeviceUsesNoPositionAgain(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	sim.AwaitDelivered(n, from.Send(to, 100))
	n.Run(2 * second)
	snapshot := to.Snapshot()
	sim.AwaitDelivered(n, from.Send(to, 100))
	used := lastPlace(to)
	to.Restore(snapshot)
	n.AwaitReceived(sim.Soon, sim.Bystander(n, from, to).Send(to, 100))
	if lastPlace(to) <= used || !to.Status().Restored {
		t.Errorf("the positions are %v after %d was used, and restored is %v", to.Places, used, to.Status().Restored)
	}
}

func TestABackupThatIsRestoredTwiceIsNoCopy(t *testing.T) {
	for _, told := range []bool{true, false} {
		n, from, to := sim.Script(t, sim.Config{Cells: 1})
		n.ByCommand = told
		receive := func(count int) uint64 {
			n.Run(2 * second)
			n.AwaitReceived(minute, sim.SendSome(from, to, count, 100)...)
			n.Run(2 * second)
			return lastPlace(to)
		}
		n.Run(2 * second)
		first := to.Snapshot()
		receive(300)
		to.Restore(first)
		receive(5)
		second := to.Snapshot()
		receive(300)
		to.Restore(second)
		used := receive(300)
		to.Restore(second)
		if pos := receive(1); pos <= used || told && to.Status().Copied {
			t.Errorf("told %v: new mail is at %d after %d was used, and copied is %v", told, pos, used, to.Status().Copied)
		}
	}
}

func gapSenders(d *sim.Device, unsure bool) (names []string) {
	for _, gap := range d.Gaps() {
		if gap.Unsure == unsure {
			names = append(names, gap.From)
		}
	}
	slices.Sort(names)
	return names
}

// It has more correspondents than one page lists, and runs only briefly each time.
func TestARestoredDeviceReportsTheGapsOfSendersThatWriteNoMore(t *testing.T) {
	n, _, to := sim.Script(t, sim.Config{Cells: 1, Devices: 41})
	senders := slices.DeleteFunc(slices.Clone(n.Devices), func(d *sim.Device) bool { return d == to })
	write := func(senders []*sim.Device) {
		for _, d := range senders {
			sim.AwaitDelivered(n, d.Send(to, 100))
		}
	}
	write(senders[:30])
	backup := sim.BackUpAndRestart(to)
	write(senders[25:])
	to.Restore(backup)
	for range 8 {
		n.Run(5 * second)
		to.Kill()
		to.Start()
	}
	var want []string
	for _, d := range senders[25:] {
		want = append(want, d.Identity.Name)
	}
	slices.Sort(want)
	if got := gapSenders(to, false); !slices.Equal(got, want) || len(to.Gaps()) != len(want) {
		t.Errorf("the gaps are %+v, want one from each of %v", to.Gaps(), want)
	}
}

func TestAReplacementIsToldOfSavedMailThatNobodyWillSendAgain(t *testing.T) {
	n, revoked, to := sim.Script(t, sim.Config{Cells: 1})
	vanished := sim.Bystander(n, revoked, to)
	present := sim.Bystander(n, revoked, vanished, to)
	to.Kill()
	sim.SaveAndVanish(n, revoked, to, 2)
	sim.SaveAndVanish(n, vanished, to, 2)
	resent := present.Send(to, 100)
	n.AwaitSaved(minute, resent)
	n.PublishCards(revoked.Revoke())
	to.Destroy()
	next := replace(n, to)
	sim.WantInbox(t, next, resent)
	want := func(devices ...*sim.Device) {
		t.Helper()
		gaps := next.Gaps()
		if !slices.EqualFunc(gaps, devices, func(gap report.Gap, d *sim.Device) bool { return gap.Unsure && gap.From == d.Identity.Name }) {
			t.Errorf("the gaps are %+v, want them from %v", gaps, devices)
		}
	}
	want(revoked, vanished)
}

package endpoint_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/testkit/sim"
)

// A text is written offline, backed up and cancelled. Its correction is delivered, and the backup then sends the text after all.
func TestABackupsTextIsMarkedThoughTheRelaysNeverTimedIt(t *testing.T) {
	for name, lose := range map[string]func(*sim.Device){
		"the clock was fast":        func(d *sim.Device) { boot(d, time.Hour) },
		"it was just restored then": func(d *sim.Device) { d.Restore(sim.BackUpAndRestart(d)) },
	} {
		t.Run(name, func(t *testing.T) {
			sendCancelledTextFromBackup(t, lose, (*sim.Device).Restore)
		})
	}
}

func sendCancelledTextFromBackup(t *testing.T, lose func(*sim.Device), goBack func(*sim.Device, sim.Backup)) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	n.ByCommand = true
	acquainted(n, from, to)
	cut := n.Confine(from)
	lose(from)
	order := from.Send(to, 100)
	backup := sim.BackUpAndRestart(from)
	n.Must(cancel(from, order))
	from.Skew = 0
	cut.Heal()
	n.Run(sim.Soon)
	sim.AwaitDelivered(n, from.Send(to, 100))
	n.Skip(2 * time.Hour)

	from.Unwatched, to.Unwatched = true, true
	hideCancels(n)
	goBack(from, backup)
	n.Run(3 * minute)
	if got := to.Endpoint.Inbox(2, 9); len(got) != 1 || n.Marked(got[0].Body) != order || got[0].Late || !got[0].OrderUnknown {
		t.Errorf("the correction is followed by %+v, want the text, as of unknown order", got)
	}
}

func TestARestoredPhonesFastClockDoesNotPutItsMailBehindTheNextStores(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.ByCommand = true
	hello := from.Send(to, 100)
	sim.AwaitDelivered(n, hello)
	backup := sim.BackUpAndRestart(from)
	to.Kill()
	for _, r := range from.Home()[1:] {
		r.Kill()
	}
	from.Skew = time.Hour
	from.Restore(backup)
	order := from.Send(to, 100)
	n.AwaitSaved(3*minute, order)
	from.Kill()
	for _, r := range from.Home() {
		r.Start()
	}
	from.Skew = 0
	from.Restore(backup)
	withdrawal := from.Send(to, 100)
	n.AwaitSaved(3*minute, withdrawal)
	to.Start()
	n.AwaitReceived(minute, order, withdrawal)
	sim.WantInbox(t, to, hello, order, withdrawal)
}

func TestAFastClockAndOneRelayKeepARestoredPhonesOrder(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.ByCommand = true
	hello := from.Send(to, 100)
	sim.AwaitDelivered(n, hello)
	backup := sim.BackUpAndRestart(from)
	to.Kill()
	cut, apart := n.Confine(from, from.Home()[0]), n.Sever(from.Home()[0], from.Home()[1], from.Home()[2])
	from.Skew = time.Hour
	from.Restore(backup)
	order := from.Send(to, 100)
	n.AwaitSaved(3*minute, order)
	from.Kill()
	cut.Heal()
	apart.Heal()
	from.Skew = 0
	from.Restore(backup)
	withdrawal := from.Send(to, 100)
	n.AwaitSaved(3*minute, withdrawal)
	to.Start()
	n.AwaitReceived(minute, order, withdrawal)
	sim.WantInbox(t, to, hello, order, withdrawal)
}

func TestATextInAFolderThatIsPutBackByHandIsMarked(t *testing.T) {
	sendCancelledTextFromBackup(t, func(d *sim.Device) { boot(d, time.Hour) }, func(d *sim.Device, b sim.Backup) {
		d.Destroy()
		d.Copy(b).Unwatched = true
	})
}

func TestAStandbysOfflineTextIsLateBehindTheFirstLaptopsNext(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	n.ByCommand = true
	acquainted(n, from, to)
	from.Unwatched, to.Unwatched = true, true
	backup := sim.BackUpAndRestart(from)
	from.CutPower()
	first := from.Copy(backup)
	cut := n.Confine(from)
	from.Restore(backup)
	from.Send(to, 100)
	n.Run(10 * second)
	n.On(first, func() {
		first.Endpoint.SendWith(to.Identity.Name, []byte("Do not go"), report.Terms{}, func(_ report.Outgoing, err error) { n.Must(err) })
	})
	n.Run(20 * second)
	cut.Heal()
	n.Run(minute)
	if inbox := to.Endpoint.Inbox(1, 9); len(inbox) != 2 || !inbox[1].Late {
		t.Errorf("the inbox is %+v", inbox)
	}
}

func TestAStandbysOfflineTextIsMarkedThoughItRebootsBeforeItConnects(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	n.ByCommand = true
	acquainted(n, from, to)
	from.Unwatched, to.Unwatched = true, true
	backup := sim.BackUpAndRestart(from)
	from.CutPower()
	first := from.Copy(backup)
	cut := n.Confine(from)
	from.Restore(backup)
	from.Send(to, 100)
	n.Run(10 * second)
	n.On(first, func() {
		first.Endpoint.SendWith(to.Identity.Name, []byte("Do not go"), report.Terms{}, func(_ report.Outgoing, err error) { n.Must(err) })
	})
	n.Run(20 * second)
	boot(from, 0)
	cut.Heal()
	n.Run(minute)
	if inbox := to.Endpoint.Inbox(1, 9); len(inbox) != 2 || !(inbox[1].Late || inbox[1].OrderUnknown) {
		t.Errorf("the inbox is %+v", inbox)
	}
}

func TestANewPhonesOfflineCorrectionIsNotLateForBeingRestored(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	n.ByCommand = true
	sim.AwaitDelivered(n, from.Send(to, 100))
	next := breaks["replaced"](from, sim.Backup{})
	cut := n.Confine(next)
	n.Run(10 * second)
	correction := next.Send(to, 100)
	next.Restore(sim.BackUpAndRestart(next))
	cut.Heal()
	n.AwaitReceived(2*minute, correction)
	if to.Endpoint.Inbox(1, 1)[0].Late {
		t.Error("the correction came in order, and is marked late")
	}
}

func TestALetterThatNoRelayTimedSaysHowManyAwaitedTheirAcks(t *testing.T) {
	v := newValley(t, sim.Config{Cells: 1})
	v.ByCommand = true
	backup := sim.BackUpAndRestart(v.member)
	v.AwaitReceived(2*minute, v.member.Send(v.second, 100))
	v.member.CutPower()
	v.member.Restore(backup)
	v.AwaitReceived(3*minute, v.member.Send(v.second, 100))
	v.Run(sim.Soon)
	next := v.member.Send(v.second, 100)
	v.AwaitReceived(3*minute, next)
	if backlog, known := letter.Backlog(&next.Letters[0].Sent); !known || backlog != 1 {
		t.Errorf("the letter gives a backlog of %d", backlog)
	}
}

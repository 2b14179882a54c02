package endpoint_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

func cancelAt(n *sim.Network, d *sim.Device, pos uint64) (err error) {
	n.On(d, func() { d.Endpoint.Cancel(pos, func(_ report.Outgoing, refusal error) { err = refusal }) })
	return err
}

// offline restarts a device with no link, so that what it sends does not leave.
func offline(n *sim.Network, d *sim.Device) *sim.Cut {
	cut := n.Confine(d)
	d.Kill()
	d.Start()
	return cut
}

func TestNoRestartLetsARestoredDeviceCancelWhatMayHaveLeft(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	n.ByCommand = true
	cut := offline(n, from)
	m := from.Send(to, 100)
	backup := sim.BackUpAndRestart(from)
	cut.Heal()
	n.AwaitReceived(minute, m)
	n.Confine(from)
	from.Restore(backup)
	n.Run(2 * second)
	from.Kill()
	from.Start()
	if err := cancelAt(n, from, 1); !errors.Is(err, report.ErrLeft) {
		t.Errorf("cancelling a message that has arrived gave %v", err)
	}
}

func TestACancelIsShownOnlyOnceItIsOnDisk(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	offline(n, from)
	m := from.Send(to, 100)
	n.Run(2 * second)
	from.Disk.Failing = true
	from.Do(func() { from.Endpoint.Cancel(1, func(report.Outgoing, error) {}) })
	n.Never("a state that a crash would take back", sim.Soon, func() bool { return m.Outgoing().State != report.Queued })
	from.Disk.Failing = false
	n.Await("the cancel", minute, func() bool { return m.Outgoing().State == report.Cancelled })
}

func TestARepeatThatMeetsADeletionIsNotCalledCancelled(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	m := from.Send(to, 100)
	sim.AwaitDelivered(n, m)
	from.Unwatched = true
	var again report.Outgoing
	n.On(from, func() {
		from.Endpoint.Send(m.To, m.Body(), fmt.Sprint(m.Number), func(sent report.Outgoing, err error) { again = sent; n.Must(err) })
		from.Endpoint.DeleteSent(1, n.Must)
	})
	if again.State != report.Delivered {
		t.Errorf("the repeat is %v", again.State)
	}
}

func TestAMessageWithFilesIsSavedOnlyByItsPresentOwners(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	sim.Radio(from, 64, 100*milli)
	to.SetFetchLimit(1000)
	m := from.SendFiles([]int{5000, 4 << 20}, to)[0]
	n.AwaitReceived(minute, m)
	n.Run(sim.Soon) // the small file is saved, and the large one is far from it
	for range 2 {
		old := to.Home()[0]
		if slices.ContainsFunc(n.Relays, func(r *sim.Relay) bool { return r.Destroyed }) {
			old = to.Home()[1]
		}
		n.Burn(old)
		n.Publish()
		sim.AwaitSettled(n)
		old.Destroy()
	}
	sim.AwaitRoster(n, minute, from)
	to.Decline(m, 1)
	n.Await("the message to be shown as saved", 2*minute, func() bool { return from.States[m] >= report.Saved })
	if len(m.Vouchers) < 2 {
		t.Errorf("it is saved by %v", m.Vouchers)
	}
}

func TestMailThatIsOwedToAReplacementIsAnnouncedAsQueued(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.Destroy()
	m := from.Send(to, 100)
	n.AwaitSaved(minute, m)
	n.Await("saved to be shown", sim.Soon, func() bool { return from.States[m] == report.Saved })
	sim.Radio(from, 30, second)
	next := to.Replace()
	next.Kill()
	n.PublishCards(next.Card)
	n.Await("the event", 10*minute, func() bool { return from.States[m] == report.Queued })
}

func TestALaterRunShowsWhyMailWaits(t *testing.T) {
	n, from, _ := sim.Script(t, sim.Config{Cells: 1})
	from.Unwatched = true
	n.On(from, func() {
		from.Endpoint.Send("nobody", []byte("Leave"), "", func(_ report.Outgoing, err error) { n.Must(err) })
	})
	reason := func() string { return from.Endpoint.Outbox(0, 1)[0].Reason }
	n.Await("a reason", minute, func() bool { return reason() != "" })
	n.Run(2 * second)
	offline(n, from)
	if reason() == "" {
		t.Error("the reason is forgotten")
	}
}

func TestAPositionStaysGoodHoweverManyLaterMessagesGo(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	n.AwaitReceived(minute, sim.SendSome(from, to, 1030, 20)...)
	to.Unwatched = true
	handled := to.Endpoint.Inbox(1, 1)[0]
	n.On(to, func() {
		for pos := range uint64(1029) {
			to.Endpoint.Delete(pos+2, func(bool) {})
		}
	})
	if _, err := to.Endpoint.CheckCursor(handled.Cursor); err != nil {
		t.Error(err)
	}
}

func TestAListThatTravelsAsABlobIsAnnouncedAsDelivered(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	from.Unwatched, to.Unwatched = true, true
	members := []team.Member{{Name: to.Identity.Name}}
	for i := range 100 {
		members = append(members, team.Member{Name: fmt.Sprint("absent", i), DisplayName: fmt.Sprintf("%x", []byte(strings.Repeat(fmt.Sprint(n.Uint64()), 2)))})
	}
	delivered := false
	from.Hear = func(e report.Event) {
		delivered = delivered || e.Kind == report.Progressed && e.Outgoing.To == to.Identity.Name && e.Outgoing.State == report.Delivered
	}
	n.On(from, func() {
		_, err := from.Endpoint.Teams().Update("north", team.Update{Replace: true, Add: members})
		n.Must(err)
	})
	n.Await("the event", minute, func() bool { return delivered })
}

func TestACrashTakesBackNothingThatTheOutboxShowed(t *testing.T) {
	for _, state := range []report.State{report.Saved, report.Delivered} {
		n, from, to := sim.Script(t, sim.Config{Cells: 2})
		if state == report.Saved {
			to.Kill()
		}
		m := from.Send(to, 100)
		n.Await("the sender to show the message "+state.String(), sim.Soon, func() bool { return m.Accepted && m.Outgoing().State == state })
		from.CutPower()
		from.Start()
		if got := m.Outgoing().State; got != state {
			t.Errorf("a message that was shown as %v is %v after a crash", state, got)
		}
		to.Start()
		n.Settle()
	}
}

// So many cards are checked off the loop. One relay forges its answers, and a roster comes
// while the checks are under way.
func TestANoticeToManyIsSealedToTrueCardsOnly(t *testing.T) {
	for liar := range 3 {
		for _, renew := range []bool{false, true} {
			n, from, _ := sim.Script(t, sim.Config{Cells: 2, Devices: 50})
			sim.Meddle(from.Home()[liar], func(l host.Link, f wire.Frame) {
				if answer, ok := f.(*wire.Cards); ok && l.Peer() == from.Key {
					forged, err := card.Parse(answer.Cards[0])
					n.Must(err)
					forged.Key = from.Key
					f = &wire.Cards{Cards: [][]byte{forged.Bytes()}}
				}
				l.Send(f)
			})
			from.Work = second
			var notice []*sim.Message
			for _, to := range n.Devices {
				if to != from {
					notice = append(notice, from.Send(to, 100), from.Send(to, 100))
				}
			}
			if renew {
				n.Run(second / 2)
				n.Renew()
				n.Publish(n.Seated()...)
			}
			n.AwaitReceived(minute, notice...)
			n.Settle()
		}
	}
}

package endpoint_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// hideCancels has the relays show no mark of a cancel, as when those have expired.
func hideCancels(n *sim.Network) {
	sim.Tally(n, func(_, _ *world.Node, f wire.Frame) int {
		if reply, ok := f.(*wire.Reply); ok {
			reply.Answers = slices.DeleteFunc(reply.Answers, func(k wire.KeptAnswer) bool { return k.Answer.Ref.ID.IsMark() })
		}
		return 0
	})
}

// cancelAfterBackup has one of 20 texts cancelled, and the others delivered. The backup has them all as queued.
func cancelAfterBackup(t *testing.T) (n *sim.Network, from, to *sim.Device, backup sim.Backup, order *sim.Message) {
	n, from, to = sim.Script(t, sim.Config{Cells: 2})
	n.ByCommand = true
	_, _, heal := deliverOneAndQueueOne(n, from, to)
	from.Start()
	order = sim.SendSome(from, to, 20, 100)[18]
	backup = sim.BackUpAndRestart(from)
	n.Must(cancel(from, order))
	heal()
	n.Settle()
	n.Run(minute)
	return n, from, to, backup, order
}

func TestARestoredSenderDoesNotSendWhatItsLostStoreCancelled(t *testing.T) {
	n, from, to, backup, order := cancelAfterBackup(t)
	from.Restore(backup)
	sim.AwaitDelivered(n, from.Send(to, 100))
	n.Settle()
	if state := order.Outgoing().State; state != report.Cancelled || order.Received || len(from.Gaps())+len(to.Gaps()) > 0 {
		t.Errorf("it is %v, and was received: %v. The gaps are %v and %v", state, order.Received, from.Gaps(), to.Gaps())
	}
}

func TestACancelIsToldAgainUntilTwoRelaysHaveIt(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.ByCommand = true
	_, _, heal := deliverOneAndQueueOne(n, from, to)
	from.Start()
	order := from.Send(to, 100)
	backup := sim.BackUpAndRestart(from)
	n.Must(cancel(from, order))
	for _, r := range from.Home() {
		r.Disk.Capacity = r.Disk.Used()
	}
	heal()
	n.Run(minute)
	if from.Status().TellingCancels {
		t.Error("a command would wait for as long as the disks are full")
	}
	for _, r := range from.Home() {
		r.Disk.Capacity = world.NewDisk().Capacity
	}
	n.Run(3 * minute)
	from.Restore(backup)
	sim.AwaitDelivered(n, from.Send(to, 100))
	if state := order.Outgoing().State; state != report.Cancelled || order.Received {
		t.Errorf("it is %v, and was received: %v", state, order.Received)
	}
}

func TestACancelGoesInEachPouchUntilTwoRelaysHaveIt(t *testing.T) {
	o := newOutpost(t, sim.Config{})
	order := o.member.Send(o.town, 4<<20) // a short one would be in a pouch at once
	o.Run(10 * second)
	o.Must(cancel(o.member, order))
	owed := func() (marks int) {
		for key := range o.member.Disk.Table() {
			if strings.HasPrefix(key, string(rows.NamePrefix(rows.UnreportedTable, o.member.Name))) {
				marks++
			}
		}
		return marks
	}
	for want, capacity := range slices.Backward([]int64{world.NewDisk().Capacity, 1 << 20}) {
		for _, r := range o.member.Home() {
			r.Disk.Capacity = r.Disk.Used() + capacity
		}
		for range 3 {
			o.trip()
		}
		if got := owed(); got != want {
			t.Fatalf("with %d bytes of room at its relays, the device still has %d marks to give", capacity, got)
		}
	}
}

func TestADeviceSaysThatItIsBusyUntilItsRelaysHaveEveryCancel(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.ByCommand = true
	_, _, heal := deliverOneAndQueueOne(n, from, to)
	from.Start()
	orders := sim.SendSome(from, to, 100, 100)
	backup := sim.BackUpAndRestart(from)
	for _, order := range orders {
		n.Must(cancel(from, order))
	}
	heal()
	sim.AwaitDelivered(n, from.Send(to, 100))
	n.Await("the cancels to be told", minute, func() bool { return !from.Status().TellingCancels })
	from.Restore(backup)
	sim.AwaitDelivered(n, from.Send(to, 100))
	if at := slices.IndexFunc(orders, func(m *sim.Message) bool { return m.Received }); at >= 0 {
		t.Errorf("cancelled text %d has arrived", at)
	}
}

func TestUnsureRelaysAreAskedAboutEveryCancel(t *testing.T) {
	n, from, to, backup, order := cancelAfterBackup(t)
	sim.Tally(n, func(_, dest *world.Node, f wire.Frame) int {
		if reply, ok := f.(*wire.Reply); ok && dest == from.Node {
			reply.Unsure = true
		}
		return 0
	})
	from.Restore(backup)
	n.AwaitReceived(2*minute, from.Send(to, 100))
	if state := order.Outgoing().State; state != report.Cancelled || order.Received {
		t.Errorf("it is %v, and was received: %v", state, order.Received)
	}
}

// muteReplies keeps some relays from replying to questions, until it is undone.
func muteReplies(relays ...*sim.Relay) (undo func()) {
	muted := true
	for _, r := range relays {
		r.Tap().Speak = func(l host.Link, f wire.Frame) {
			if _, isReply := f.(*wire.Reply); !isReply || !muted {
				l.Send(f)
			}
		}
	}
	return func() { muted = false }
}

func TestARestoredSenderThatHearsNothingOfCancelsHoldsItsQueue(t *testing.T) {
	for silence := 5 * minute; silence < 5*minute+25*second; silence += 5 * second { // it may end at any time between two questions
		holdQueueInSilence(t, silence)
	}
}

func holdQueueInSilence(t *testing.T, silence time.Duration) {
	n, from, to, backup, order := cancelAfterBackup(t)
	undo := muteReplies(from.Home()...)
	from.Restore(backup)
	n.Run(silence)
	if sent := order.Outgoing(); sent.State != report.Queued || !strings.Contains(sent.Reason, "whether this was cancelled") {
		t.Fatalf("in silence it is %+v", sent)
	}
	undo()
	sim.AwaitDelivered(n, from.Send(to, 100))
	if state := order.Outgoing().State; state != report.Cancelled || order.Received {
		t.Errorf("it is %v, and was received: %v", state, order.Received)
	}
}

func TestMailThatAwaitsWordOfACancelCanBePassed(t *testing.T) {
	for name, c := range map[string]struct {
		pass func(from *sim.Device, to string)
		want report.State
	}{
		"by giving it up": {func(from *sim.Device, _ string) { from.Endpoint.GiveUp(1, func(report.Outgoing, error) {}) }, report.Abandoned},
		"by a roll call": {func(from *sim.Device, to string) {
			from.Endpoint.Inject(to, []byte("HELP"), label.Field{Kind: label.RollCall})
		}, report.Saved},
	} {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			n.ByCommand = true
			cut := n.Confine(from)
			held, later := from.Send(to, 100), report.Outgoing{}
			n.Run(second)
			backup := sim.BackUpAndRestart(from)
			to.Kill()
			muteReplies(from.Home()...)
			from.Restore(backup)
			from.Unwatched = true
			cut.Heal()
			n.On(from, func() {
				from.Endpoint.Send(to.Identity.Name, []byte("Later"), "", func(sent report.Outgoing, _ error) { later = sent })
			})
			n.Run(2 * minute)
			n.On(from, func() { c.pass(from, to.Identity.Name) })
			n.Await("later mail to be saved", minute, func() bool {
				now, _ := from.Endpoint.Outgoing(later.Pos)
				return now.State == report.Saved && held.Outgoing().State == c.want
			})
		})
	}
}

func TestTheWaitForASecondWordOnCancelsAddsUpOverShortRuns(t *testing.T) {
	n, from, _, backup, order := cancelAfterBackup(t)
	muteReplies(from.Home()[1:]...)
	from.Restore(backup)
	for range 12 {
		n.Run(8 * second)
		from.Kill()
		n.Run(minute)
		from.Start()
	}
	if state := order.Outgoing().State; state != report.Cancelled {
		t.Errorf("after twelve runs it is %v", state)
	}
}

func TestACancelDoesNotWaitBehindKeyMarks(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.ByCommand = true
	n.AwaitReceived(minute, sim.SendSome(to, from, 100, 20)...)
	n.PublishCards(to.Revoke())
	from.Send(to, 100) // by which its sender hears of that, so that the order cannot leave
	n.Run(5 * second)
	order := from.Send(to, 100)
	n.Run(second)
	for _, r := range from.Home() {
		r.Disk.Latency = 300 * time.Millisecond // so that the marks rest for seconds
	}
	backup := sim.BackUpAndRestart(from)
	n.Run(3 * second)
	n.Must(cancel(from, order))
	n.Run(second)
	from.Restore(backup)
	n.Await("the cancel to be found", 10*second, func() bool { return order.Outgoing().State == report.Cancelled })
}

func TestAFolderThatIsPutBackDoesNotSendWhatItsLostStoreCancelled(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	sim.AwaitDelivered(n, from.Send(to, 100))
	from.Kill()
	cut := n.Confine(from)
	from.Start()
	order := from.Send(to, 100)
	backup := sim.BackUpAndRestart(from)
	n.Must(cancel(from, order))
	cut.Heal()
	n.Run(minute)
	from.PutBack(backup) // after a reboot, the want of the time would hold the order back
	sim.AwaitDelivered(n, from.Send(to, 100))
	n.Settle()
	if state := order.Outgoing().State; state != report.Cancelled || order.Received {
		t.Errorf("it is %v, and was received: %v", state, order.Received)
	}
}

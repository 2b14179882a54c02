package relay_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// The lost phone had an order, and had put its file off. A correction was saved later.
func TestARecoveryKeepsAnAwaitedMessageInItsPlace(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	to.SetFetchLimit(10_000)
	m := from.SendFile(to, sim.PhotoSize)
	n.AwaitSaved(minute, m)
	n.AwaitReceived(minute, m)
	n.Run(minute)
	to.Kill()
	backup := to.Backup()
	sim.SaveAndVanish(n, from, to, 1)
	next := replaced(n, to)
	next.Unwatched = true
	next.Start()
	n.Run(minute)
	if got, err := next.Recover(to, backup); got.Taken != 2 || err != nil {
		t.Fatal(got, err)
	}
	if last := next.Endpoint.Inbox(0, 2)[1]; len(last.Attachments) > 0 && !last.Late {
		t.Error("the order is behind its correction, and is not marked late")
	}
}

func TestARecoveredMessageDoesNotAwaitAFileThatTheLostPhoneHadFetched(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	to.SetFetchLimit(10_000)
	m := from.SendFiles([]int{5000, sim.PhotoSize}, to)[0]
	n.AwaitSaved(minute, m)
	n.Run(minute)
	from.Kill()
	to.Kill()
	n.Run(2 * time.Hour) // for the relays to forget the upload
	backup := to.Backup()
	next := replaced(n, to)
	next.Unwatched = true
	next.Start()
	if got, err := next.Recover(to, backup); got.Taken != 1 || err != nil {
		t.Fatal(got, err)
	}
	shows := func(first report.AttachmentState) func() bool {
		return func() bool {
			files := next.Endpoint.Inbox(0, 1)[0].Attachments
			return files[0].State == first && files[1].State == report.Complete
		}
	}
	n.Await("the fetched file to show as lost", minute, shows(report.Lost))
	from.Start()
	n.Await("its sender to bring it again", 10*minute, shows(report.Complete))
}

func TestAFileThatIsKeptForAnotherRecipientBringsNoDeliveredMessageBack(t *testing.T) {
	for _, thirdIsDown := range []bool{false, true} {
		n, from, to := sim.Script(t, sim.Config{Cells: 1})
		away := sim.Bystander(n, from, to)
		away.Kill()
		to.SetFetchLimit(10_000)
		m := from.SendFiles([]int{sim.PhotoSize}, to, away)[0]
		n.AwaitReceived(minute, m)
		backup := sim.BackUpAndRestart(to)
		to.SetFetchLimit(0)
		sim.AwaitDelivered(n, m)
		next := replaced(n, to)
		if thirdIsDown {
			next.Home()[1].Kill()
		}
		next.Unwatched = true
		next.Start()
		if got, err := next.Recover(to, backup); got != (report.Recovered{}) || err != nil {
			t.Errorf("it gives %+v, %v", got, err)
		}
	}
}

// The lost phone's ack reached one owner, so it does not count at the other two, which keep the letter.
func TestARecoveryLeavesOutWhatItsBackupHadTaken(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	to.Kill()
	taken := sim.SaveAndVanish(n, from, to, 1)[0]
	n.Run(minute)
	home := to.Home()
	home[1].Kill()
	home[2].Kill()
	to.Start()
	n.AwaitReceived(minute, taken)
	n.Run(sim.Soon)
	backup := sim.BackUpAndRestart(to)
	home[0].Kill()
	to.Destroy()
	startAll(home[1:])
	next := replaced(n, to)
	home[0].Start()
	n.Run(minute)
	if !home[1].Holds(taken) || !home[2].Holds(taken) {
		t.Fatal("the ack has ended the letter")
	}
	next.Start()
	if got, err := next.Recover(to, backup); got != (report.Recovered{}) || err != nil {
		t.Errorf("it gives %+v, %v", got, err)
	}
}

// The lost phone had both messages, and the ack of the first one's file was spoilt. So the sender gives that one again, after the second has been recovered.
func TestARepeatIsLateBehindAMessageFromAFormerPhonesBackup(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	to.Kill()
	order, correction := from.SendFile(to, 2000), from.SendFile(to, sim.PhotoSize)
	n.AwaitSaved(minute, order, correction)
	from.Kill()
	sim.Tally(n, func(_, _ *world.Node, f wire.Frame) int {
		if ack, is := f.(*wire.Acknowledge); is && ack.Answer.Kind == wire.FileCame && ack.Answer.ToKey == to.Card.KeyID() {
			ack.Answer.Sig, ack.Tags = wire.Signature{}, wire.Acknowledge{}.Tags
		}
		return 0
	})
	to.Rate = 2000
	to.Start()
	n.AwaitReceived(minute, order, correction)
	n.Run(20 * second)
	to.Kill()
	backup := to.Backup()
	next := replaced(n, to)
	next.Unwatched = true
	next.Start()
	if got, err := next.Recover(to, backup); got.Taken != 1 || err != nil {
		t.Fatal(got, err)
	}
	from.Start()
	n.Await("their delivery", 5*minute, func() bool { return order.Delivered })
	from.Send(next, 100)
	n.Run(minute)
	inbox := next.Endpoint.Inbox(0, 4)
	if len(inbox) != 3 || !inbox[1].Late || inbox[2].Late || inbox[2].OrderUnknown {
		t.Errorf("the inbox is %+v", inbox)
	}
}

// The lost phone took the first message after its backup, and never fetched the file. Owners of release 4.0.0 list no such letter, so only the sender can bring it.
func TestAMessageThatComesAgainForItsFileIsLateBehindRecoveredMail(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	to.Rate = 2000
	backup := sim.BackUpAndRestart(to)
	first := from.SendFile(to, sim.PhotoSize)
	n.AwaitReceived(minute, first)
	n.Run(10 * second)
	to.Kill()
	n.AwaitSaved(minute, first, from.Send(to, 100))
	from.Kill()
	sim.Tally(n, func(_, _ *world.Node, f wire.Frame) int {
		if page, is := f.(*wire.Leftovers); is {
			page.Letters = slices.DeleteFunc(page.Letters, func(l wire.Deliver) bool { return l.Acked })
		}
		return 0
	})
	next := replaced(n, to)
	next.Start()
	if got, err := next.Recover(to, backup); got.Taken != 1 || err != nil {
		t.Fatal(got, err)
	}
	from.Start()
	n.Await("the first to come again", 5*minute, func() bool { return len(next.Inbox) == 2 })
	if again := next.Endpoint.Inbox(0, 2)[1]; !again.Late || !again.MayRepeat {
		t.Errorf("it is shown as %+v", again)
	}
}

// The burned relays have the first message's ack, and are out of reach. So nobody can tell the new phone that it was delivered.
func TestARestoredSendersRepeatIsLateBehindRecoveredMail(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 3})
	to.Kill()
	first := from.Send(to, 100)
	n.AwaitSaved(minute, first)
	senders := sim.BackUpAndRestart(from)
	to.Start()
	sim.AwaitDelivered(n, first)
	n.Run(sim.Soon)
	to.Kill()
	backup := to.Backup()
	for _, r := range to.Home() {
		r.Pause()
	}
	n.ReplaceCell(to.Home()[0].Cell)
	n.Publish()
	sim.AwaitRoster(n, 2*minute, from)
	n.PublishCards(from.Card, to.Card)
	n.AwaitSaved(5*minute, from.Send(to, 100))
	from.Kill()
	next := replaced(n, to)
	next.Start()
	if got, err := next.Recover(to, backup); got.Taken != 1 || err != nil {
		t.Fatal(got, err)
	}
	from.Restore(senders)
	n.Run(10 * minute)
	if inbox := next.Endpoint.Inbox(0, 3); len(inbox) != 2 || !inbox[1].Late || !inbox[1].MayRepeat {
		t.Errorf("the inbox is %+v", inbox)
	}
}

func TestASenderWhoseEnrollerIsRetiredLearnsThatItsFileHasCome(t *testing.T) {
	for _, recovered := range []bool{false, true} {
		t.Run(fmt.Sprint("recovered ", recovered), func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 1})
			to.Kill()
			m := from.SendFile(to, 20_000)
			n.AwaitSaved(minute, m)
			from.Kill()
			n.ChangeEnroller(true)
			n.Publish()
			if recovered {
				backup := to.Backup()
				next := replaced(n, to)
				next.Start()
				if got, err := next.Recover(to, backup); got.Taken != 1 || err != nil {
					t.Fatal(got, err)
				}
			} else {
				to.Start()
			}
			n.Run(minute)
			from.Start()
			n.Await("its delivery", 5*minute, func() bool { return m.Delivered })
		})
	}
}

// Neither lost phone fetched the file, and the second had the message only from the first one's backup, with no letter.
func TestAFileThatCameAfterTwoRecoveriesIsNotCalledMissed(t *testing.T) {
	n, from, phone := sim.Script(t, sim.Config{Cells: 1})
	phone.SetFetchLimit(10_000)
	m := from.SendFile(phone, sim.PhotoSize)
	n.AwaitSaved(minute, m)
	n.AwaitReceived(minute, m)
	n.Run(minute)
	from.Kill()
	for _, limit := range []int64{10_000, 0} {
		phone.Kill()
		former, backup := phone, phone.Backup()
		phone = replaced(n, former)
		phone.Start()
		phone.SetFetchLimit(limit)
		if limit > 0 { // some of it must come for the message to be taken
			phone.Rate = 5000
		}
		if got, err := phone.Recover(former, backup); got.Taken != 1 || err != nil {
			t.Fatal(got, err)
		}
	}
	sim.AwaitFiles(n, minute, m)
	from.Start()
	n.Await("its delivery", 10*minute, func() bool { return m.Delivered })
	if file := m.Outgoing().Attachments[0]; file.State != report.Complete {
		t.Errorf("its sender shows the file as %v", file.State)
	}
}

// takeUnacknowledged has a phone take a text whose ack reaches nobody, and stops that phone.
func takeUnacknowledged(n *sim.Network, from, to *sim.Device) {
	to.Kill()
	m := from.Send(to, 100)
	n.AwaitSaved(minute, m)
	sim.Tally(n, func(_, _ *world.Node, f wire.Frame) int {
		if ack, is := f.(*wire.Acknowledge); is && ack.Answer.ToKey == to.Card.KeyID() {
			ack.Answer.Sig, ack.Tags = wire.Signature{}, wire.Acknowledge{}.Tags
		}
		return 0
	})
	to.Start()
	n.AwaitReceived(minute, m)
	to.Kill()
}

// The owners have no ack, so only the backup shows that the lost phone had the text.
func TestWhatARecoveryLeftOutIsMarkedWhenItsSenderSendsItAgain(t *testing.T) {
	for later := range 2 {
		t.Run(fmt.Sprint(later, " later texts"), func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 1})
			takeUnacknowledged(n, from, to)
			backup := to.Backup()
			n.AwaitSaved(minute, sim.SendSome(from, to, later, 100)...)
			from.Kill()
			next := replaced(n, to)
			next.Start()
			if got, err := next.Recover(to, backup); got.Taken != later || err != nil {
				t.Fatal(got, err)
			}
			next.Kill()
			next.Start()
			from.Start()
			n.Await("the text to come again", 5*minute, func() bool { return len(next.Inbox) == later+1 })
			if again := next.Endpoint.Inbox(0, 2)[later]; again.Late != (later > 0) || !again.MayRepeat {
				t.Errorf("it is shown as %+v", again)
			}
		})
	}
}

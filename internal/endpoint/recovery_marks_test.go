package endpoint_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// The ack reaches the other two owners only after its key has ended, so they do not count it, and still have the letter.
func TestARecoveredMessageThatTheLostPhoneHadAcknowledgedIsMarked(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	backup := sim.BackUpAndRestart(to)
	to.Kill()
	m := from.SendFile(to, 5000)
	n.AwaitSaved(minute, m)
	n.Run(minute)
	from.Destroy()
	home := to.Home()
	home[1].Kill()
	home[2].Kill()
	to.Start()
	sim.AwaitFiles(n, minute, m)
	n.Run(5 * second)
	to.Destroy()
	next := to.Replace()
	next.Unwatched = true
	home[0].Kill()
	home[1].Start()
	home[2].Start()
	n.Run(10 * second)
	n.PublishCards(next.Card)
	home[0].Start()
	n.Run(2 * time.Minute)
	sim.Tally(n, func(_, dest *world.Node, f wire.Frame) int {
		if chunks, is := f.(*wire.Chunks); is && dest == next.Node { // as when the owners have been handed only the letter
			*chunks = wire.Chunks{Handle: chunks.Handle}
		}
		return 0
	})
	if got, err := next.Recover(to, backup); got.Taken != 1 || err != nil {
		t.Fatal(got, err)
	}
	if !next.Endpoint.Inbox(0, 1)[0].MayRepeat {
		t.Error("the message is not marked as a possible repeat")
	}
	n.Await("its file to show as lost", minute, func() bool { return next.Endpoint.Inbox(0, 1)[0].Attachments[0].State == report.Lost })
}

func TestARecoveredRepeatOfAStandbyIsMarked(t *testing.T) {
	n, hq, her := sim.Script(t, sim.Config{Cells: 1})
	hq.Unwatched, her.Unwatched, n.ByCommand = true, true, true
	send := func() {
		n.On(hq, func() {
			hq.Endpoint.SendWith(her.Identity.Name, []byte("One truck"), report.Terms{Key: "order"}, func(_ report.Outgoing, err error) { n.Must(err) })
		})
		n.Run(minute)
	}
	standby, hers := sim.BackUpAndRestart(hq), sim.BackUpAndRestart(her)
	send()
	her.Destroy()
	hq.Restore(standby)
	send()
	hq.Destroy()
	next := her.Replace()
	next.Unwatched = true
	n.PublishCards(next.Card)
	if got, err := next.Recover(her, hers); got.Taken != 1 || err != nil {
		t.Fatal(got, err)
	}
	if !next.Endpoint.Inbox(0, 1)[0].MayRepeat {
		t.Error("the repeat is not marked")
	}
}

func TestARecoveredTextWhoseAckDiedWithTheLostPhoneIsMarked(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	backup := sim.BackUpAndRestart(to)
	sim.Tally(n, func(_, _ *world.Node, f wire.Frame) int {
		if ack, is := f.(*wire.Acknowledge); is && ack.Answer.ToKey == to.Card.KeyID() { // as if it had never left the phone
			ack.Answer.To = "nobody"
		}
		return 0
	})
	n.AwaitReceived(minute, from.Send(to, 100))
	n.Run(second)
	from.Destroy()
	to.Destroy()
	next := to.Replace()
	next.Unwatched = true
	n.PublishCards(next.Card)
	n.Run(2 * minute)
	if got, err := next.Recover(to, backup); got.Taken != 1 || err != nil {
		t.Fatal(got, err)
	}
	if !next.Endpoint.Inbox(0, 1)[0].MayRepeat {
		t.Error("the message is not marked as a possible repeat")
	}
}

// The lost phone's ack of a letter says nothing of a file that its sender has yet to upload.
func TestARecoveredMessageAwaitsAFileThatTheLostPhoneNeverHad(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	backup, isStuck := sim.BackUpAndRestart(to), true
	to.SetFetchLimit(1000)
	sim.Tally(n, func(src, _ *world.Node, f wire.Frame) int {
		if chunks, is := f.(*wire.Chunks); is && src == from.Node && isStuck && chunks.First >= 8 { // the smaller file is whole by then
			*chunks = wire.Chunks{Handle: chunks.Handle}
		}
		return 0
	})
	m := from.SendFiles([]int{5000, sim.PhotoSize}, to)[0]
	n.AwaitReceived(minute, m)
	n.Run(minute)
	from.Kill()
	to.Destroy()
	next := to.Replace()
	next.Unwatched = true
	n.PublishCards(next.Card)
	n.Run(2 * time.Hour)
	if got, err := next.Recover(to, backup); got.Taken != 1 || err != nil {
		t.Fatal(got, err)
	}
	photo := func() report.Attachment { return next.Endpoint.Inbox(0, 1)[0].Attachments[1] }
	if n.Run(time.Hour); photo().State != report.Pending {
		t.Fatalf("the photo is %v: %s", photo().State, photo().Reason)
	}
	isStuck = false
	from.Start()
	n.Await("its sender to bring it", 10*minute, func() bool { return photo().State == report.Complete })
}

package endpoint_test

import (
	"slices"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// takeTextOnly has a phone take a message after its backup, and put its files off.
func takeTextOnly(n *sim.Network, to *sim.Device, send func() *sim.Message) (*sim.Message, sim.Backup) {
	backup := sim.BackUpAndRestart(to)
	to.SetFetchLimit(5000)
	m := send()
	n.AwaitSaved(minute, m)
	n.AwaitReceived(minute, m)
	n.Run(sim.Soon) // The acks reach the owners.
	return m, backup
}

// alterNotices has one owner lie.
func alterNotices(n *sim.Network, liar *sim.Relay, alter func(*wire.ClaimNotice)) {
	sim.Tally(n, func(from, _ *world.Node, f wire.Frame) int {
		if notice, is := f.(*wire.ClaimNotice); is && from == liar.Node {
			alter(notice)
		}
		return 0
	})
}

func TestASavedFileOutlivesARestoreToBeforeItsText(t *testing.T) {
	lies := map[string]func(*wire.ClaimNotice){
		"no owner lies":         func(*wire.ClaimNotice) {},
		"one denies the letter": func(f *wire.ClaimNotice) { f.HasCover, f.Cover = false, nil },
		"one spoils it": func(f *wire.ClaimNotice) {
			if f.Cover != nil {
				f.Cover.Letter.Sig[0]++
			}
		},
	}
	for name, lie := range lies {
		t.Run(name, func(t *testing.T) {
			for seat, textSize := range []int{100, 100, 3 * wire.MaxPart} {
				n, from, to := sim.Script(t, sim.Config{Cells: 2})
				m, backup := takeTextOnly(n, to, func() *sim.Message { return from.SendLongWithFile(to, textSize, sim.PhotoSize) })
				from.Destroy()
				alterNotices(n, to.Home()[seat], lie)
				to.Restore(backup)
				n.Await("the saved file", 2*minute, func() bool { return to.HasFiles(m) })
				n.Run(10 * minute)
				if in := to.Endpoint.Inbox(0, 9); len(in) != 1 || !in[0].MayRepeat || len(to.Gaps()) != 1 {
					t.Errorf("it shows %+v, and the gaps %v", in, to.Gaps())
				}
				if on := m.Letters[0].On; len(on) > 0 {
					t.Errorf("%v still have the letter", on)
				}
			}
		})
	}
}

func TestAMessageThatComesAgainAfterARestoreSaysWhatIsMissingAndIsLate(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	m, backup := takeTextOnly(n, to, func() *sim.Message { return from.SendFiles([]int{1000, sim.PhotoSize}, to)[0] })
	to.Restore(backup)
	n.AwaitReceived(sim.Soon, from.Send(to, 100))
	n.Await("one file to come, and the other to be lost", 2*minute, func() bool {
		files := to.Attachments(m)
		return files != nil && files[0].State == report.Lost && files[1].State == report.Complete
	})
	sim.AwaitDelivered(n, m)
	sim.AwaitDelivered(n, from.Send(to, 100))
	in := to.Endpoint.Inbox(0, 9)
	if !in[1].Late || in[2].Late || in[2].OrderUnknown || in[2].MayRepeat || len(to.Gaps()) != 1 {
		t.Errorf("it shows %+v, and the gaps %v", in, to.Gaps())
	}
	if files := m.Outgoing().Attachments; slices.ContainsFunc(files, func(a report.Attachment) bool { return a.State != report.Complete }) {
		t.Errorf("the sender shows %+v", files)
	}
}

func TestOneOwnerCannotReplayAMessageWhoseFilesCame(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	backup := sim.BackUpAndRestart(to)
	m := from.SendFile(to, 5000)
	sim.AwaitDelivered(n, m)
	n.Run(sim.Soon)
	to.Restore(backup)
	n.Run(minute)
	l := m.Letters[0].Sent
	for range 3 {
		n.On(to, func() {
			to.Endpoint.BringByOne(&wire.ClaimNotice{
				From: l.From, Sender: from.Card.Key, Message: l.ID, Blob: m.Blobs()[0], HasCover: true, Cover: &wire.Deliver{Letter: l, Card: from.Card.Bytes()},
			})
		})
		n.Run(minute)
	}
	if in := to.Endpoint.Inbox(0, 9); len(in) > 0 {
		t.Errorf("it shows %+v", in)
	}
}

// Owners that name no letter stand for those of release 4.0.0.
func TestARestoredPhoneGivesUpAFileWhoseLetterIsGone(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	m, backup := takeTextOnly(n, to, func() *sim.Message { return from.SendFile(to, sim.PhotoSize) })
	to.Unwatched = true
	for _, r := range to.Home() {
		alterNotices(n, r, func(f *wire.ClaimNotice) { f.HasCover = false })
	}
	to.Restore(backup)
	n.Await("the sender to be told", minute, func() bool { return m.Delivered })
	if shown := m.Outgoing().Attachments[0]; shown.State != report.Lost || len(to.Gaps()) == 0 {
		t.Errorf("the sender shows %+v, and the recipient's gaps are %v", shown, to.Gaps())
	}
}

func TestTextsThatAreLostBehindAMessageThatCameAgainLeaveAGapThere(t *testing.T) {
	for lostBehind := range 2 {
		n, from, to := sim.Script(t, sim.Config{Cells: 1})
		sim.AwaitDelivered(n, from.Send(to, 100))
		m, backup := takeTextOnly(n, to, func() *sim.Message { return from.SendFile(to, sim.PhotoSize) })
		for range lostBehind {
			sim.AwaitDelivered(n, from.Send(to, 100))
		}
		to.Restore(backup)
		n.Await("the saved file", 2*minute, func() bool { return to.HasFiles(m) })
		n.AwaitReceived(minute, from.Send(to, 100))
		if gaps := to.Gaps(); len(gaps) != 1+lostBehind {
			t.Errorf("with %d texts lost behind the photo, the gaps are %v", lostBehind, gaps)
		}
	}
}

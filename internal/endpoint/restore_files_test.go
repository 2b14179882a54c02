package endpoint_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/label"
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

// Owners that name no letter stand for those that have yet to be given it, or had no room for the claim.
func TestARestoredPhoneKeepsAFileOpenUntilItsOwnersHaveTheLetter(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	m, backup := takeTextOnly(n, to, func() *sim.Message { return from.SendFile(to, sim.PhotoSize) })
	lacking := true
	for _, r := range to.Home() {
		alterNotices(n, r, func(f *wire.ClaimNotice) { f.HasCover = f.HasCover && !lacking })
	}
	to.Restore(backup)
	n.Never("the file is given up", 5*minute, func() bool { return m.Delivered })
	lacking = false
	n.Await("the saved file", 15*minute, func() bool { return to.HasFiles(m) })
}

// Only the mark of the send's key reaches the owners, and not the ack.
func TestAKeyMarkDoesNotHideAMessageWithAFile(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	n.ByCommand, from.Unwatched, to.Unwatched = true, true, true
	hers, his := sim.BackUpAndRestart(from), sim.BackUpAndRestart(to)
	to.SetFetchLimit(1)
	terms := report.Terms{Key: "map"}
	sendFileWith(n, from, to, terms)
	n.Run(minute)
	from.Restore(hers)
	to.Kill()
	second := sendFileWith(n, from, to, terms)
	n.Run(minute)
	to.Restore(his)
	n.Await("the repeat to be delivered", 2*minute, func() bool { return outgoing(from, second).State == report.Delivered })
	if file := outgoing(from, second).Attachments[0]; file.State != report.Complete || !to.Endpoint.Inbox(0, 1)[0].MayRepeat {
		t.Errorf("the sender shows %+v, and the recipient %+v", file, to.Endpoint.Inbox(0, 9))
	}
}

// sendFileWith is for a sender that the simulation does not watch.
func sendFileWith(n *sim.Network, from, to *sim.Device, terms report.Terms) (pos uint64) {
	n.On(from, func() {
		sealed, _ := from.Endpoint.Attachments().Shelf().Seal(bytes.Repeat([]byte{7}, sim.PhotoSize))
		terms.Attachments = []report.File{{Attachment: label.Attachment{Name: "map", Secret: sealed.Secret}, Sum: sealed.Sum}}
		from.Endpoint.SendWith(to.Identity.Name, []byte("The map"), terms, func(sent report.Outgoing, err error) { n.Must(err); pos = sent.Pos })
	})
	n.Await("the send", minute, func() bool { return pos != 0 })
	return pos
}

func outgoing(d *sim.Device, pos uint64) report.Outgoing {
	sent, _ := d.Endpoint.Outgoing(pos)
	return sent
}

func TestAMessageThatComesAgainGetsTheTimerThatItsSenderHadNotHeardOf(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	from.Unwatched, to.Unwatched = true, true
	sim.Radio(from, 64, second) // so that she writes before the notice comes
	from.Kill()
	n.On(to, func() { n.Must(to.Endpoint.SetTimer(from.Identity.Name, time.Hour)) })
	backup := sim.BackUpAndRestart(to)
	to.SetFetchLimit(1)
	n.Run(minute)
	from.Start()
	sendFileWith(n, from, to, report.Terms{})
	n.Run(2 * minute)
	for _, store := range []string{"first", "restored"} {
		if in := to.Endpoint.Inbox(0, 9); len(in) != 1 || in[0].Expires.IsZero() {
			t.Fatalf("the %s store shows %+v", store, in)
		}
		to.Restore(backup)
		n.Run(2 * minute)
	}
}

func TestAMessageThatComesAgainShowsThatItsKeyIsNew(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	sim.AwaitDelivered(n, from.Send(to, 100))
	m, backup := takeTextOnly(n, to, func() *sim.Message {
		from.Destroy()
		next := from.Replace()
		n.PublishCards(next.Card)
		return next.SendFile(to, sim.PhotoSize)
	})
	to.Restore(backup)
	n.Await("the saved file", 2*minute, func() bool { return to.HasFiles(m) })
	if in := to.Endpoint.Inbox(0, 9); !in[1].KeyChanged {
		t.Errorf("it shows %+v", in)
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

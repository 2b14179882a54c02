package endpoint_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

func TestALetterThatItsSenderGarbledIsReportedAndPassedOverInAMinute(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.Unwatched = true
	thief := sim.Steal(n, from)
	garbled := thief.Write(to, wire.Ref{}, []byte("first")).Letter
	garbled.Seal[0]++
	first := thief.Sign(garbled)
	thief.Say(first, thief.Write(to, letter.RefOf(&first.Letter), []byte("next")))
	n.Await("the owners to be rid of both", minute, func() bool { return to.Home()[0].Status().Queued == 0 })
	inbox, gaps := to.Endpoint.Inbox(0, 9), to.Gaps()
	if len(inbox) != 1 || string(inbox[0].Body) != "next" || len(gaps) != 1 || !gaps[0].Unsure {
		t.Errorf("the inbox is %+v, and the gaps are %v", inbox, gaps)
	}
	told := slices.ContainsFunc(thief.Heard, func(f wire.Frame) bool {
		answer, ok := f.(*wire.Delivered)
		return ok && answer.Answer.Kind == wire.Refused
	})
	if !told {
		t.Error("its sender is not told")
	}
}

func TestALetterThatTheSendersDiskDamagedIsSealedAgain(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	acquainted(n, from, to)
	cut := n.Confine(from)
	texts := sim.SendSome(from, to, 3, 100)
	n.Run(second)
	from.Kill()
	n.Run(2 * minute) // until what waited on the cut links is lost
	row := from.Disk.Table()[string(rows.PositionKey(rows.SealedTable, 3))]
	row[len(row)-100]++
	cut.Heal()
	n.Settle()
	sim.WantInbox(t, to, append(to.Inbox[:1:1], texts...)...)
}

// loseBlobs restarts a device without the pages of its files and large bodies.
func loseBlobs(n *sim.Network, d *sim.Device) {
	n.Run(second)
	d.CutPower()
	maps.DeleteFunc(d.Disk.Table(), func(key string, _ []byte) bool { return key[0] == rows.PageTable })
	d.Start()
}

var withBlobs = map[string]func(from, to *sim.Device, size int) *sim.Message{"a file": (*sim.Device).SendFile, "a body": (*sim.Device).Send}

func TestSavedMailIsNotGivenUpForDamageWhileItsMailboxMoves(t *testing.T) {
	for name, send := range withBlobs {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 3})
			to.Kill()
			m, old := send(from, to, sim.PhotoSize), to.Home()
			n.AwaitSaved(sim.Soon, m)
			loseBlobs(n, from)
			for _, r := range old {
				r.Kill()
			}
			sim.AddHomeFor(n, to)
			n.Publish()
			n.Run(map[string]time.Duration{"a file": 10 * minute, "a body": 3 * second}[name]) // a body holds up later mail
			if shown := m.Outgoing(); shown.State != report.Saved {
				t.Fatalf("it is shown as %v: %s", shown.State, shown.Reason)
			}
			for _, r := range old {
				r.Start()
			}
			to.Start()
			n.Await("its delivery", 5*minute, func() bool { return m.Outgoing().State == report.Delivered })
			n.AwaitRest()
		})
	}
}

func TestANewPhoneGetsASavedFileWhoseSendersCopyIsDamaged(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.Kill()
	photo := from.SendFile(to, sim.PhotoSize)
	n.AwaitSaved(sim.Soon, photo)
	loseBlobs(n, from)
	n.PublishCards(to.Replace().Card)
	n.Await("its delivery", minute, func() bool { return photo.Outgoing().State == report.Delivered })
	n.AwaitRest()
}

func TestABodyThatNobodyHasAnyMoreDoesNotHoldUpANewPhone(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.Kill()
	body := from.Send(to, sim.PhotoSize)
	n.AwaitSaved(sim.Soon, body)
	loseBlobs(n, from)
	from.Kill()
	n.Lossy = true // the whole cell goes
	old := to.Home()
	sim.DestroyAll(old)
	n.ReplaceCell(old[0].Cell)
	n.Publish()
	next := to.Replace()
	n.PublishCards(next.Card)
	from.Unwatched, next.Unwatched = true, true
	from.Start()
	sent := from.Send(next, 100)
	n.Await("the later text", 10*minute, func() bool { return sent.Outgoing().State == report.Delivered })
	if shown := body.Outgoing(); shown.State != report.Abandoned {
		t.Errorf("the body is shown as %v", shown.State)
	}
}

func TestSavedMailThatNobodyHasAnyMoreIsGivenUpInShortWakes(t *testing.T) {
	for name, send := range withBlobs {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 3})
			to.Kill()
			m, old := send(from, to, sim.PhotoSize), to.Home()
			n.AwaitSaved(sim.Soon, m)
			loseBlobs(n, from)
			from.Kill()
			n.Lossy, from.Unwatched, to.Unwatched = true, true, true // the whole cell goes
			sim.DestroyAll(old)
			n.ReplaceCell(old[0].Cell)
			n.Publish()
			to.Start()
			n.Run(minute)
			urgent := from.Send(to, 100)
			for range 3 {
				from.Start()
				n.Run(20 * second)
				from.Kill()
			}
			from.Start()
			n.Run(second)
			if m.Outgoing().State != report.Abandoned || urgent.Outgoing().State != report.Delivered {
				t.Errorf("it is %v, and the later text %v", m.Outgoing().State, urgent.Outgoing().State)
			}
		})
	}
}

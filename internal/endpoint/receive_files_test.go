package endpoint_test

import (
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

// The notice names a letter that was delivered long ago, and comes before the body's own letter has come again.
func TestAFalseNoticeErasesNoHalfFetchedBody(t *testing.T) {
	const size = 4 * sim.PhotoSize
	n, from, to, _ := sim.StartOnRadio(t, sim.Config{Cells: 2}, "recipient")
	var notice wire.ClaimNotice
	lying := false
	sim.Meddle(to.Home()[0], func(l host.Link, f wire.Frame) {
		l.Send(f)
		if _, ok := f.(*wire.Welcome); ok && lying {
			l.Send(&notice)
		}
	})
	n.Run(10 * second)
	count(&stage{Network: n}, to, func(f *wire.Deliver) bool {
		if notice.From == "" {
			notice.From, notice.Sender, notice.Message = f.Letter.From, from.Key, f.Letter.ID
		}
		return false
	})
	first := from.Send(to, 20)
	n.Await("the first text", minute, func() bool { return first.Received })
	count(&stage{Network: n}, to, func(f *wire.Fetch) bool {
		if f.Blob != nil {
			notice.Blob = *f.Blob
		}
		return false
	})
	moved, long := sim.ChunkBytes(n, to), from.Send(to, size)
	n.Await("most of it to pass", 5*minute, func() bool { return *moved > size*3/4 })
	to.Kill()
	lying = true
	to.Home()[1].Pause()
	to.Start()
	n.Run(5 * second)
	to.Home()[1].Resume()
	n.Await("the long text", 5*minute, func() bool { return long.Received })
	if *moved > size*3/2 {
		t.Errorf("%d bytes of %d crossed the link", *moved, size)
	}
}

// No link lasts until an owner would remind the phone of the claim.
func TestAFilesAckThatWentDownWithItsLinksIsGivenAgain(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	n.Run(10 * second)
	m := from.SendFile(to, sim.PhotoSize)
	to.Hear = func(e report.Event) {
		if files := e.Incoming.Attachments; len(files) == 1 && files[0].State == report.Complete {
			n.After(0, to.NetworkChanged)
		}
	}
	n.Await("the file", minute, func() bool { return to.HasFiles(m) })
	n.Run(second)
	for range 3 {
		to.NetworkChanged()
		n.Run(2 * second)
	}
	if sent := m.Outgoing(); sent.State != report.Delivered {
		t.Errorf("it is %v", sent.State)
	}
}

package endpoint_test

import (
	"encoding/hex"
	"testing"

	"tideline.example/driftwood/internal/endpoint"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// sendBare sends a text under a message's id and date as release 2.0.0 does, in a segment of its own.
func sendBare(n *sim.Network, to *sim.Device, m *sim.Message, out endpoint.Outgoing, text []byte) {
	id, err := hex.DecodeString(out.ID)
	n.Must(err)
	l := label.OldLabel{ID: proof.MessageID(id), Named: true, Parts: 1, Data: text}
	l.SetSent(out.Sent.UnixMilli(), 1)
	old := sim.Steal(n, m.From)
	old.Say(old.Open(to, wire.Header{Index: 1}).Upload(1, 0, l.Bytes()))
	m.From.Destroyed = false
	n.Run(minute)
}

func TestAMessageThatBothReleasesSendComesOnce(t *testing.T) {
	for name, c := range map[string]struct {
		bareFirst, deleted, other bool
		want                      int
	}{
		"salted first":                     {want: 1},
		"salted first, and deleted":        {deleted: true},
		"salted first, then another text":  {other: true, want: 2},
		"bare first":                       {bareFirst: true, want: 1},
		"another text first":               {bareFirst: true, other: true, want: 2},
		"another text first, then deleted": {bareFirst: true, other: true, deleted: true, want: 1},
	} {
		t.Run(name, func(t *testing.T) {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			to.Unwatched, from.Unwatched = true, true
			cut := n.Confine(from)
			m := from.Send(to, 100)
			n.Run(second)
			out, text := m.Outgoing(), m.Body()
			if c.other {
				text = []byte("turn back")
			}
			from.Kill()
			cut.Heal()
			steps := []func(){
				func() { from.Start(); n.Run(minute); from.Kill() },
				func() { sendBare(n, to, m, out, text) },
			}
			if c.bareFirst {
				steps[0], steps[1] = steps[1], steps[0]
			}
			steps[0]()
			first := to.Endpoint.Inbox(0, 9)
			if len(first) != 1 || first[0].ID != out.ID {
				t.Fatalf("the inbox begins as %+v", first)
			}
			if c.deleted {
				n.On(to, func() { to.Endpoint.Delete(first[0].Pos, func(bool) {}) })
			}
			steps[1]()
			if inbox := to.Endpoint.Inbox(0, 9); len(inbox) != c.want || to.Home()[0].Status().Queued != 0 {
				t.Errorf("the inbox has %d messages, want %d", len(inbox), c.want)
			}
		})
	}
}

func TestASenderHearsThatItsLetterWasGarbled(t *testing.T) {
	eachTheft(t, func(t *testing.T, th theft) { th.wantGarbledReported(t) })
	t.Run("sealed again", func(t *testing.T) {
		eachTheft(t, func(t *testing.T, th theft) {
			th.Lossy, th.from.Unwatched = true, true
			th.from.Kill()
			th.to = replace(th.Network, th.to)
			th.to.Kill()
			th.to.Unwatched = true
			th.from.Start()
			th.Run(minute)
			th.saved.Letters = th.saved.Letters[1:]
			th.wantGarbledReported(t)
		})
	})
}

func (th theft) wantGarbledReported(t *testing.T) {
	th.Lossy, th.from.Unwatched, th.Watch = true, true, func(_, _ *world.Node, _ wire.Frame) {}
	for _, r := range th.to.Home() {
		th.swap(r, th.forge(""))
	}
	th.to.Start()
	th.Run(5 * minute)
	out := th.saved.Outgoing()
	if out.Unreadable != endpoint.Garbled {
		t.Fatalf("the sender shows %+v", out)
	}
	th.On(th.from, func() { th.from.Endpoint.DeleteSent(out.Pos, func(err error) { th.Must(err) }) })
	for key, fate := range th.from.Disk.Table() {
		if key[0] == rows.FateTable && label.Fate(fate[0]) == label.Garbled {
			t.Error("the report outlasts its message")
		}
	}
}

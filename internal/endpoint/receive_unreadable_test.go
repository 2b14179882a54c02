package endpoint_test

import (
	"bytes"
	"encoding/hex"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

const futureKind label.Kind = 1001

// editRow changes a stopped device's stored message.
func editRow(d *sim.Device, table byte, pos uint64, edit func(*rows.Message)) {
	key := string(rows.PositionKey(table, pos))
	var m rows.Message
	d.Net.Must(wire.Unmarshal(d.Disk.Table()[key], &m))
	edit(&m)
	d.Disk.Table()[key] = wire.Marshal(nil, &m)
}

// The sender stands for a newer version by a field that it adds, and the upgrade by the
// removal of that field from the recipient's store.
func TestAMessageThatCannotBeReadIsKeptReportedAndReadOnceAfterAnUpgrade(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	from.Unwatched, to.Unwatched = true, true
	newer, plain := bytes.Repeat([]byte("n"), 9000), []byte("plain")
	n.On(from, func() {
		from.Endpoint.Inject(to.Identity.Name, newer, label.Field{Kind: futureKind})
		from.Endpoint.Inject(to.Identity.Name, plain, label.Field{Kind: futureKind + 1})
	})
	sent := func(pos uint64) report.Outgoing { m, _ := from.Endpoint.Outgoing(pos); return m }
	n.Await("the sender to be told", sim.Soon, func() bool { return sent(1).Unreadable == report.Kept && len(to.Endpoint.Inbox(0, 9)) > 1 })
	inbox := to.Endpoint.Inbox(0, 9)
	if len(inbox) != 2 || inbox[0].Unreadable != report.Kept || inbox[0].Body != nil || !bytes.Equal(inbox[1].Body, plain) {
		t.Fatalf("the inbox is %+v", inbox)
	}
	if len(from.Endpoint.Inbox(0, 9)) > 0 || sent(1).Reason == "" || sent(2).Reason != "" {
		t.Errorf("the sender shows %+v and %+v", sent(1), sent(2))
	}

	n.Run(2 * second)
	to.Kill()
	editRow(to, rows.InboxTable, 1, func(m *rows.Message) { m.Fields = nil })
	for range 2 {
		to.Kill()
		to.Start()
		n.Run(sim.Soon)
	}
	inbox = to.Endpoint.Inbox(0, 9)
	if len(inbox) != 2 || inbox[1].Pos != 3 || !bytes.Equal(inbox[1].Body, newer) || inbox[1].ID != sent(1).ID {
		t.Errorf("after the upgrade the inbox is %+v", inbox)
	}
	if sent(1).Unreadable != report.Readable || sent(1).Reason != "" {
		t.Errorf("after the upgrade the sender shows %+v", sent(1))
	}
}

// Release 4.0.0 lists the notice of an erased message as unreadable. This one shows a gap in its place.
func TestAKeptMessageThatProvesAutomaticLeavesNothingUnread(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	from.Unwatched, to.Unwatched = true, true
	n.On(from, func() { from.Endpoint.Inject(to.Identity.Name, nil, label.Field{Kind: futureKind}) })
	n.Await("the message", sim.Soon, func() bool { return len(to.Endpoint.Inbox(0, 9)) == 1 })
	n.Run(2 * second)
	to.Kill()
	editRow(to, rows.InboxTable, 1, func(m *rows.Message) {
		m.Fields = label.Fields{{Kind: label.Erased, Value: make([]byte, len(wire.ID{}))}}
	})
	to.Start()
	n.Run(sim.Soon)
	if c := to.Endpoint.Index().Conversation(from.Identity.Name); c.Unread != 0 || len(to.Endpoint.Inbox(0, 9)) != 0 || len(to.Gaps()) != 1 {
		t.Errorf("it has %d unread, and the gaps %v", c.Unread, to.Gaps())
	}
}

func TestLabelsThatDoNotParseAreKeptUpToABoundAndAllReported(t *testing.T) {
	const kept, dropped = 256, 4
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	th := sim.Steal(n, from)
	var ids []string
	var last wire.Ref
	for range kept + dropped {
		up := th.Seal(to, wire.Letter{Date: max(wire.DateOf(n.Time()), last.Date+1), After: last}, unparsable)
		last = letter.RefOf(&up.Letter)
		th.Link.Send(up)
		ids = append(ids, hex.EncodeToString(last.ID[:]))
	}
	n.Run(25 * second)
	inbox, reports := to.Endpoint.Inbox(0, 999), to.Endpoint.Outbox(0, 999)
	if len(inbox) != len(ids) || len(reports) != len(ids) {
		t.Fatalf("%d messages gave %d entries and %d reports", len(ids), len(inbox), len(reports))
	}
	for i, in := range inbox {
		want := report.Kept
		if i >= kept {
			want = report.Dropped
		}
		if in.Unreadable != want || in.ID != ids[i] || !reports[i].Automatic || reports[i].To != in.From {
			t.Fatalf("message %d is %+v, and its report %+v", i, in, reports[i])
		}
	}
}

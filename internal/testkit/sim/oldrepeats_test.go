package sim

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	old "tideline.example/driftwood/internal/protocol/legacy"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// Three texts were delivered before the upgrade. A sender's old backup, or relays that missed the ack, bring them again.
func TestOldMailIsNeverRepeatedWithoutAMark(t *testing.T) {
	phones := map[string]struct {
		prepare func(n *Network, took *Device, seg *oldSegment) *Device
		shown   int
	}{
		"the phone that took it": {func(_ *Network, took *Device, seg *oldSegment) *Device { took.convert(seg.putInInbox); return took }, 0},
		"its folder put back": {func(_ *Network, took *Device, _ *oldSegment) *Device {
			took.convert(func(*world.Store) {})
			return took
		}, 3},
		"its replacement": {func(n *Network, _ *Device, _ *oldSegment) *Device { return n.outsider("reader", 2) }, 3},
	}
	for name, c := range phones {
		for _, byRelays := range []bool{false, true} {
			t.Run(fmt.Sprint(name, byRelays), func(t *testing.T) {
				n, _, _ := Script(t, Config{Cells: 1})
				writer, took := n.outsider("writer", 1), n.outsider("reader", 1)
				seg := newOldSegment(writer, took, uint64(n.Time().Unix()-9000), nil)
				for range 3 {
					seg.add()
				}
				writer.convert(seg.putInOutbox)
				if !byRelays {
					seg.acked = 3
				}
				for _, owner := range took.Home() {
					owner.convertFrom([]*oldSegment{seg})
				}
				seg.acked = 3
				phone := c.prepare(n, took, seg)
				AwaitSettled(n)
				phone.Start()
				writer.Start()
				n.Await("the sender to finish", settleBound, func() bool { return writer.Status().Undelivered == 0 })
				inbox := phone.Endpoint.Inbox(0, math.MaxInt)
				if len(inbox) != c.shown {
					t.Fatalf("it shows %+v", inbox)
				}
				for i, m := range inbox {
					if !m.MayRepeat || string(m.Body) != seg.texts[i] {
						t.Errorf("it shows %+v", m)
					}
				}
			})
		}
	}
}

// Nothing shows that the lost copy took the first letter, and the relay that is down might have it.
func TestOldMailBehindALetterThatALostCopyTookOutlastsADeadRelay(t *testing.T) {
	n, _, _ := Script(t, Config{Cells: 1})
	writer, reader := n.outsider("writer", 1), n.outsider("reader", 1)
	seg := newOldSegment(writer, reader, uint64(n.Time().Unix()-9000), nil)
	seg.add()
	seg.add()
	seg.acked = 1
	for _, owner := range reader.Home() {
		owner.convertFrom([]*oldSegment{seg})
	}
	reader.convert(func(*world.Store) {})
	AwaitSettled(n)
	reader.Home()[0].Kill()
	reader.Start()
	n.Await("the second letter", 2*minute, func() bool { return len(reader.Endpoint.Inbox(0, math.MaxInt)) == 1 })
	if len(reader.Gaps()) != 1 {
		t.Errorf("its gaps are %v", reader.Gaps())
	}
}

func TestRelease4IsToldThatARelayHasNoOldAcks(t *testing.T) {
	n, _, _ := Script(t, Config{Cells: 1})
	p := newOldPair(n, noFork)
	p.convert(true)
	owner := p.reader.Home()[0]
	mate := DialAs(n, n.Relays[(slices.Index(n.Relays, owner)+1)%3].Key, owner)
	mate.Say(&wire.LegacyAcks{Edition: 7, Next: []byte{0xa0}})
	if !slices.ContainsFunc(mate.Heard, func(f wire.Frame) bool {
		want, ok := f.(*wire.WantLegacyAcks)
		return ok && want.Edition == 7 && want.Next == nil
	}) {
		t.Errorf("a relay that waits to hand them over hears only %v", mate.Heard)
	}

	phone := DialAs(n, p.reader.Key, owner)
	phone.Say(&wire.Hello{Card: p.reader.Card.Bytes()}, &wire.WantLegacyAcks{Edition: 1})
	if !slices.ContainsFunc(phone.Heard, func(f wire.Frame) bool { page, ok := f.(*wire.LegacyAcks); return ok && page.Partial }) {
		t.Errorf("a phone that waits for its own hears only %v", phone.Heard)
	}
	place := old.Place{Segment: p.common.id, Number: 1}
	for _, c := range []struct {
		ids     []wire.ID
		unknown bool
	}{
		{[]wire.ID{{1}, place.ID()}, false},
		{[]wire.ID{{1}, place.ID(), place.Segment.ID()}, true},
		{[]wire.ID{{1}, old.LatestID(p.writer.Card.Key)}, true},
	} {
		phone.Heard = nil
		phone.Say(&wire.Ask{From: "writer", To: "reader", IDs: c.ids})
		if !slices.ContainsFunc(phone.Heard, func(f wire.Frame) bool {
			reply, ok := f.(*wire.Reply)
			return ok && reply.Takeover == wire.Takeover{Incomplete: c.unknown}
		}) {
			t.Errorf("a question about %x gets %v", c.ids, phone.Heard)
		}
	}
}

// forkedByABackup has a sender whose backup has one text undelivered. Its lost store saw that delivered, and had another saved.
func forkedByABackup(t *testing.T) (n *Network, writer, reader *Device) {
	n, _, _ = Script(t, Config{Cells: 1})
	writer, reader = n.outsider("writer", 1), n.outsider("reader", 1)
	order := newOldSegment(writer, reader, uint64(n.Time().Unix()-9000), nil)
	order.add()
	correction := newOldSegment(writer, reader, order.header.Index+60, order)
	correction.add()
	writer.convert(order.putInOutbox)
	order.acked = 1
	for _, owner := range reader.Home() {
		owner.convertFrom([]*oldSegment{order, correction})
	}
	AwaitSettled(n)
	return n, writer, reader
}

// All old mail is marked as a possible repeat, so that mark does not tell a reader which of two texts is the newer.
func TestOldMailThatABackupSendsBehindLaterMailIsMarkedForItsPlace(t *testing.T) {
	n, writer, reader := forkedByABackup(t)
	inbox := func() []report.Incoming { return reader.Endpoint.Inbox(0, math.MaxInt) }
	reader.convert(func(*world.Store) {})
	reader.Start()
	n.Await("the correction", 2*minute, func() bool { return len(inbox()) == 1 })
	writer.Start()
	n.Await("the order", 2*minute, func() bool { return len(inbox()) == 2 })
	if order := inbox()[1]; !order.Late && !order.OrderUnknown {
		t.Errorf("behind its correction, the order is %+v", order)
	}
}

func TestAReplacementIsWarnedOfOldMailThatItsSendersBackupLacks(t *testing.T) {
	n, writer, _ := forkedByABackup(t)
	next := n.outsider("reader", 2)
	writer.Start()
	n.Run(minute)
	next.Start()
	n.Run(2 * minute)
	if inbox := next.Endpoint.Inbox(0, math.MaxInt); len(inbox) != 1 || len(next.Gaps()) != 1 {
		t.Errorf("it has %d of the two texts, and the gaps %v", len(inbox), next.Gaps())
	}
}

package sim

import (
	"math"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	old "tideline.example/driftwood/internal/protocol/legacy"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// A resealing is a text that an earlier release sealed for a phone, and a letter of a new chain that the phone's
// replacement took. The relays keep only that letter's ack.
type resealing struct {
	*Network
	writer, second *Device
	first, anew    *oldSegment
}

// newResealing dates the new chain so many seconds after the text's segment.
func newResealing(t *testing.T, after int64) *resealing {
	n, _, _ := Script(t, Config{Cells: 1})
	r, then := &resealing{Network: n, writer: n.outsider("writer", 1)}, n.Time().Unix()-9000
	r.first = newOldSegment(r.writer, n.outsider("reader", 1), uint64(then), nil)
	r.first.add()
	r.second = n.outsider("reader", 2)
	r.anew = newOldSegment(r.writer, r.second, uint64(then+after), nil)
	r.anew.add()
	r.anew.texts, r.anew.acked = r.first.texts, 1
	return r
}

// endnote is the letter by which 2.1.0 said that all of a former chain had been sealed anew.
func (r *resealing) endnote() *oldSegment {
	note := newOldSegment(r.writer, r.second, r.anew.header.Index+1, r.anew)
	note.header.Runs = []old.Run{r.first.header.RunThrough(old.Place{Segment: r.first.id, Number: 1})}
	note.add()
	note.acked = 1
	return note
}

// shownTo upgrades the network, with one segment in the sender's outbox.
func (r *resealing) shownTo(phone *Device, stored *oldSegment, acked ...*oldSegment) []report.Incoming {
	for _, owner := range phone.Home() {
		owner.convertFrom(acked)
	}
	r.writer.convert(stored.putInOutbox)
	AwaitSettled(r.Network)
	phone.Start()
	r.writer.Start()
	r.Await("the sender to finish", settleBound, func() bool { return r.writer.Status().Undelivered == 0 })
	return phone.Endpoint.Inbox(0, math.MaxInt)
}

func TestOldMailThatWasSealedAnewIsNotRepeated(t *testing.T) {
	r := newResealing(t, 4000)
	if len(r.shownTo(r.outsider("reader", 3), r.anew, r.anew)) > 0 {
		t.Error("the store that sealed it anew has it shown again")
	}
	r = newResealing(t, 4000)
	if len(r.shownTo(r.outsider("reader", 3), r.first, r.anew, r.endnote())) > 0 {
		t.Error("the backup repeats a text that the second phone had taken, with its endnote")
	}
}

// With no endnote, the letter that the second phone took may as well have been another text, from an older backup.
// No party has anything that tells the two apart, so the backup's text must be shown.
func TestOldMailThatALostStoreMayHaveSealedAnewIsKeptAndMarkedLate(t *testing.T) {
	for after, late := range map[int64]bool{4000: true, 0: true, -4000: false} {
		r := newResealing(t, after)
		if got := r.shownTo(r.outsider("reader", 3), r.first, r.anew); len(got) != 1 || got[0].Late != late {
			t.Errorf("after a chain that began %d s later, the third phone shows %+v", after, got)
		}
		r = newResealing(t, after)
		r.second.convert(func(*world.Store) {})
		if got := r.shownTo(r.second, r.first, r.anew); len(got) != 1 || got[0].Late != late {
			t.Errorf("after a chain that began %d s later, the second phone's backup shows %+v", after, got)
		}
	}
}

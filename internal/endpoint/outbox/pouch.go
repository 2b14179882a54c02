package outbox

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/pouch"
	"tideline.example/driftwood/internal/protocol/wire"
)

const textTooLong = "a courier carries texts of up to 512 KiB, so a longer one waits for a link, and so does the mail behind it, unless it is cancelled"

// SealForPouch is SealToCarry, but it stops at a text that no pouch has room for. Its letter would hold up all
// later mail at the recipient, and could no longer be cancelled.
func (o *Outbox) SealForPouch(name string, most int) {
	s := o.carriable(name)
	if s == nil {
		return
	}
	at := slices.IndexFunc(s.queue, func(m *message) bool { return m.body() != nil && m.body().blob.Size > pouch.MaxBlob && !m.saved })
	if at >= 0 {
		most = min(most, at)
		o.explain(s, textTooLong)
	} else if s.lastReason == textTooLong {
		o.explain(s, "")
	}
	o.sealAtOnce(s, most)
}

// UnsavedBody is the blob that holds a letter's text, if its owners may lack that.
func (o *Outbox) UnsavedBody(id wire.ID) (body wire.Blob, has bool) {
	if m := o.byID[id]; m != nil && m.body() != nil && !m.saved {
		return m.body().blob, true
	}
	return wire.Blob{}, false
}

// WasAtRelays reports whether replies to a pouch, or receipts on a link, have shown a letter to be with its owners.
func (o *Outbox) WasAtRelays(id wire.ID) bool {
	m := o.byID[id]
	return m != nil && (m.stage == vouchedFor || m.where.Place == report.AtRelays)
}

// CoveredByCarried lists the letters that have two among some receipts. They have no
// freshness proof, so they make nothing saved, and spare no upload.
func (o *Outbox) CoveredByCarried(carried []*wire.Receipts) (ids []wire.ID) {
	found := make(map[*message]receipts)
	for _, f := range carried {
		m := o.transmitter.sentWith(f.Ref)
		given := found[m]
		if m == nil || given.paired() {
			continue
		}
		for _, v := range f.Vouches {
			if stamps, ok := o.transmitter.checkReceipt(m.row.Peer, m.ref, v); ok {
				given[v.Seat] = receipt{true, stamps}
			}
		}
		if found[m] = given; given.paired() {
			ids = append(ids, m.ref.ID)
			o.setReason(m.stream, "")
		}
	}
	return ids
}

// ExplainCarried shows why relays have refused a letter of a pouch.
func (o *Outbox) ExplainCarried(f wire.Rejected) {
	if m := o.transmitter.sentWith(f.Ref); m != nil && !o.WasAtRelays(f.Ref.ID) {
		o.explain(m.stream, f.Reason.String())
	}
}

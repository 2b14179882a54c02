package outbox

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/lists"
	"tideline.example/driftwood/internal/protocol/wire"
)

const textInParts = "a long text goes by courier in parts, of up to 1 MB a trip, and the mail behind it waits, unless that text is cancelled or given up"

// SealForPouch is SealToCarry, but it stops at a text that needs more than this pouch, and returns that. Its letter would
// hold up all later mail at the recipient, and could no longer be cancelled.
func (o *Outbox) SealForPouch(name string, most int, needsMore func(wire.ID) bool) (body wire.Blob, stopped bool) {
	s := o.carriable(name)
	if s == nil {
		return body, false
	}
	// Carry would find a stale key only once the sealing is over, and the next key would be stale by the next trip.
	if stale := lists.Find(s.queue, o.hasStaleKey); stale != nil {
		o.replaceKeys(stale, o.freshKey)
	}
	at := slices.IndexFunc(s.queue, func(m *message) bool { return needsMore(m.ref.ID) })
	if at >= 0 {
		most, body = min(most, at), s.queue[at].body().blob
		o.explain(s, textInParts)
	} else if s.lastReason == textInParts {
		o.explain(s, "")
	}
	o.sealAtOnce(s, most)
	return body, at >= 0
}

// UnsavedBody is the blob that holds a letter's text, if its owners may lack that.
func (o *Outbox) UnsavedBody(id wire.ID) (body wire.Blob, has bool) {
	if m := o.byID[id]; m != nil && m.body() != nil && !m.saved {
		return m.body().blob, true
	}
	return wire.Blob{}, false
}

// WasAtRelays reports whether replies to a pouch, or receipts on a link, have shown a letter or a later one to be with its
// owners. That only decides what is packed first. A relay of 3.0.0 replies with its receipt for the last letter alone.
func (o *Outbox) WasAtRelays(id wire.ID) bool {
	m := o.byID[id]
	return m != nil && (m.stage == vouchedFor || m.pos <= m.stream.posted)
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
				given[v.Seat] = receipt{given: true, stamps: stamps}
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

// CountLeftBehind counts the messages with a letter or a file that no relay is known to have, and that does not go.
func (o *Outbox) CountLeftBehind(packed func(wire.ID) bool, goes func(wire.Blob) bool) int {
	left := make(map[*message]bool)
	for _, s := range o.active {
		for _, m := range s.queue {
			if !packed(m.ref.ID) && !o.WasAtRelays(m.ref.ID) && !m.row.Fields.Automatic() {
				left[m] = true
			}
		}
		for _, m := range s.enclosed {
			if slices.ContainsFunc(m.claims, func(c *claim) bool { return c != m.body() && c.state == report.Queued && !goes(c.blob) }) {
				left[m] = true
			}
		}
	}
	return len(left)
}

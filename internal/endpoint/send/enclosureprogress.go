package send

import (
	"cmp"
	"slices"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/roster"
)

// A message with blobs is reported at the earliest state among its letter and its claims.

// claimMoved stores a claim's new state, and tells the user once that is on disk.
func (b *enclosures) claimMoved(c *claim) {
	e, state, era := c.enclosure, c.state(), c.era
	b.store(e)
	b.outbox.env.Store.Sync(func() {
		if c.era == era {
			c.shown = max(c.shown, state)
			b.show(e)
			b.outbox.transmitter.proceed(e.stream)
		}
	})
	b.vouch(e)
}

// vouch makes a message saved once its letter is, and the present owners have given receipts for every claim
// that is not acknowledged. Those of former owners don't add up with theirs (rule 7). With every claim
// acknowledged there is nobody to name, and the message waits to be delivered.
func (b *enclosures) vouch(e *enclosure) {
	open := slices.DeleteFunc(slices.Clone(e.claims), func(c *claim) bool { return c.acked })
	if e.vouched || len(open) == 0 || slices.ContainsFunc(open, func(c *claim) bool { return !c.current }) ||
		e.last == 0 || e.last > e.stream.saved || !b.outbox.transmitter.fresh.Vouched() || !b.outbox.transmitter.fresh.Searched() {
		return
	}
	e.vouched = true
	b.unspare(e)
	b.save(e)
	m, _ := b.message(e.pos)
	saved := m.Outgoing(m.pos, report.Saved)
	saved.Relays = e.relays
	b.outbox.env.Notify(report.Event{Kind: report.Vouched, Outgoing: saved})
	retractions := e.retractions
	b.outbox.env.Store.Sync(func() {
		if e.retractions == retractions && e.stream.enclosureAt(e.pos) == e {
			e.firm = true
			b.show(e)
		}
	})
}

// followRoster takes back what the user has yet to be told, where a message's owners have changed.
func (b *enclosures) followRoster(old *roster.Roster) {
	sameKey := func(a, b roster.Relay) bool { return a.Key == b.Key }
	for _, sh := range b.claims.order {
		for _, c := range sh.claims {
			e, to := c.enclosure, c.enclosure.stream.to
			if slices.EqualFunc(old.Cells[old.Home(to)].Relays[:], b.outbox.env.CellOf(to).Relays[:], sameKey) {
				continue
			}
			c.current = false
			if e.vouched && e.told < report.Saved {
				e.retract()
				b.count(e)
				if !e.delivered() {
					b.save(e)
				}
			}
		}
	}
}

func (e *enclosure) retract() {
	e.vouched, e.firm = false, false
	e.retractions++
}

// count updates the totals, and returns the message's state as it is on disk.
func (b *enclosures) count(e *enclosure) report.State {
	claims, whole := report.Delivered, report.Queued
	for _, c := range e.claims {
		claims = min(claims, c.shown)
	}
	if !e.firm && (claims < report.Delivered || e.last > e.stream.shown[report.Delivered]) {
		claims = report.Queued
	}
	for state := report.Saved; state <= report.Delivered; state++ {
		letter := e.last != 0 && e.last <= e.stream.shown[state]
		if letter && claims >= state {
			whole = state
		}
		if ahead := letter && claims < state; ahead && !e.ahead[state] {
			e.ahead[state] = true
			b.ahead[state]++
		} else if !ahead && e.ahead[state] {
			e.ahead[state] = false
			b.ahead[state]--
		}
	}
	return whole
}

// show follows a change, on disk, of the letter or a claim.
func (b *enclosures) show(e *enclosure) {
	for whole := b.count(e); e.told < whole; {
		e.told++
		m, _ := b.message(e.pos)
		news := b.outbox.describe(m)
		if e.told == report.Saved && e.firm {
			news.Relays = e.relays
		}
		if e.told == report.Delivered {
			b.forget(e)
		}
		b.outbox.env.Notify(report.Event{Kind: report.Progressed, Outgoing: news})
	}
}

// describe holds a message back to the state of its claims, and adds their progress.
func (b *enclosures) describe(sent *report.Outgoing, m *pending) {
	s := b.outbox.streams[m.Peer]
	if s == nil || s.enclosureAt(m.pos) == nil {
		return
	}
	e := s.enclosureAt(m.pos)
	sent.State, sent.Attachments = e.told, report.Describe(m.Fields)
	for _, c := range e.claims {
		sent.Reason = cmp.Or(sent.Reason, b.claims.reason(c))
	}
	if e.told == report.Saved && e.last <= s.shown[report.Delivered] && len(sent.Attachments) > 0 {
		sent.Reason = cmp.Or(sent.Reason, "the recipient has the text, and has yet to fetch all that is attached")
	}
	for i, a := range m.Fields.Attachments() {
		shown, c := &sent.Attachments[i], e.claimOn(a.Blob)
		switch {
		case c == nil || c.shown == report.Delivered && !c.missed:
			shown.State, shown.Bytes = report.Complete, shown.Size
		case c.shown == report.Delivered:
			shown.State, shown.Reason = report.Lost, report.MissedReason
		case c.shown == report.Saved:
			shown.Bytes = shown.Size
		default:
			shown.Bytes, shown.Reason = b.claims.uploads.Staged(a.Blob), b.claims.reason(c)
		}
	}
}

// announce tells the user of a message's progress or of why it waits.
func (b *enclosures) announce(e *enclosure, kind report.EventKind) {
	if sent, found := b.outbox.Find(e.pos); found {
		b.outbox.env.Notify(report.Event{Kind: kind, Outgoing: sent})
	}
}

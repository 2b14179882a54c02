package outbox

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/record"
)

// The protocol acts on progress at once. The user hears of it only when it is on disk, so that a crash takes nothing back.

// markSaved follows two receipts for each of a stream's letters up to a position.
func (o *Outbox) markSaved(s *stream, upTo uint64) {
	letters := s.between(s.saved, upTo)
	s.saved = upTo
	o.setReason(s, "")
	for _, m := range letters {
		m.stage = vouchedFor
		m.noteVouchers(o.env.CellOf(s.to))
		if !o.vouch(m) {
			m.save(o.env.Store)
		}
		o.claimer.start(m)
	}
}

// vouch is where a message becomes saved, and reports whether it has. That takes a letter that is saved or acknowledged, and
// the present owners' receipts for every claim that is open. Those of former owners don't add up with theirs.
func (o *Outbox) vouch(m *message) bool {
	if m.state() != report.Queued || (m.stage < vouchedFor && !m.isSavedAhead()) || m.lacksClaimReceipts() {
		return false
	}
	if !o.parts.Fresh.Vouched() || !(o.parts.Fresh.Searched() || o.waitedOut(m)) || (m.stage < vouchedFor && !o.hasSoundDates(m.stream)) {
		return false
	}
	if len(m.claims) > 0 && !slices.ContainsFunc(m.claims, (*claim).open) {
		m.relays = nil // the recipient's own word has made it safe
	}
	m.saved = true
	o.unspare(m)
	m.save(o.env.Store)
	saved := m.row.Outgoing(m.pos, report.Saved)
	saved.Relays = m.relays
	o.env.Notify(report.Event{Kind: report.Vouched, Outgoing: saved})

	era, held := m.era, o.env.Roster()
	o.env.Store.Sync(func() {
		if m.era != era {
			return
		}
		if o.env.Roster() != held && m.state() == report.Delivered {
			m.relays = nil // they may be burned by now, and the recipient's ack is proof enough
		}
		o.showSaved(m)
	})
	return true
}

func (m *message) lacksClaimReceipts() bool {
	return slices.ContainsFunc(m.claims, func(c *claim) bool { return c.open() && !c.current })
}

// waitedOut is for a message that lacks only the search for a newer roster. Its wait for that outlasts a restart.
func (o *Outbox) waitedOut(m *message) bool {
	const rowBytes = 512
	before := m.searchWait
	over := o.parts.Fresh.WaitedOut(&m.searchWait, m.ref)
	if m.searchWait != before && o.env.Store.Take(rowBytes) {
		m.save(o.env.Store)
	}
	if !over {
		o.showHeld(m)
	}
	return over
}

// searchedUpTo is how far the search lets a stream's letters be saved, of those up to a position that have their receipts.
func (o *Outbox) searchedUpTo(s *stream, upTo uint64) uint64 {
	letters := s.between(s.saved, upTo)
	if len(letters) == 0 || o.parts.Fresh.Searched() {
		return upTo
	}
	searched, unbroken := s.saved, true
	for _, m := range letters {
		switch over := !m.lacksClaimReceipts() && o.waitedOut(m); {
		case over && unbroken:
			searched = m.pos
		case !slices.ContainsFunc(m.claims, (*claim).open): // a text never waits for an attachment
			unbroken = false
		}
	}
	return searched
}

// isSavedAhead reports whether a letter has its receipts before earlier ones have theirs. Its owners then hold all that
// its recipient will wait for, unless that is a large body.
func (m *message) isSavedAhead() bool {
	s := m.stream
	lacksBody := func(earlier *message) bool {
		body := earlier.body()
		return body != nil && s.queues(earlier) && (earlier.holdsBack() || body.doubted)
	}
	return m.stage == sealed && m.pos > s.confirmed && m.receipts.paired() && !slices.ContainsFunc(s.enclosed[:search(s.enclosed, m.pos-1)], lacksBody)
}

func (o *Outbox) showSaved(m *message) {
	if m.shown != report.Queued {
		return
	}
	if m.awaitsCheck = !o.isChecked(m.pos, &m.row); m.awaitsCheck {
		o.parts.People.Hurry(m.row.Person())
		return
	}
	m.shown = report.Saved
	o.unsaved--
	if !m.row.IsOwnCopy() && (m.row.Lead != 0 || m.row.Copies != nil) {
		o.noteSaved(m)
	}
	saved := o.describe(m)
	saved.Relays, m.relays = m.relays, nil
	o.notify(report.Progressed, saved, &m.row)
}

// retract stores that a message is not saved after all, and tells a user who has heard that it was.
func (o *Outbox) retract(m *message) {
	if m.shown == report.Saved && !m.row.IsOwnCopy() {
		o.noteSaved(m)
	}
	m.saved, m.awaitsCheck, m.relays = false, false, nil
	m.era++
	m.save(o.env.Store)
	if m.shown == report.Saved {
		m.shown = report.Queued
		o.unsaved++
		o.env.Store.Sync(func() {
			if m.shown == report.Queued {
				o.announce(m, report.Progressed)
			}
		})
	}
}

// retractUntold takes back what the user has yet to be told, when the recipient's owners change. Its
// receipts may be from a relay that the device now knows to be burned.
func (o *Outbox) retractUntold(s *stream) {
	for _, m := range slices.Backward(s.between(0, s.saved)) {
		if m.shown == report.Saved {
			break
		}
		m.stage, s.saved = sealed, m.pos-1
		s.confirmed = min(s.confirmed, s.saved)
		o.retract(m)
	}
	for _, m := range s.all() {
		if m.saved && m.shown == report.Queued {
			o.retract(m)
		}
	}
}

// advance stores a change to a message's letter or claims, which may have made it saved or delivered.
func (o *Outbox) advance(m *message) {
	if m.givenUp && m.stage == acknowledged {
		row := m.row
		if m.bypassed = row.Copies != nil && o.HasReached(m.pos, &row); m.bypassed {
			row.Delivered, row.Superseded = true, true
		} else {
			row.Cancelled, row.Lost = true, true
		}
		o.end(m, row)
		return
	}
	if m.state() != report.Delivered {
		if !o.vouch(m) {
			m.save(o.env.Store)
		}
		return
	}
	row := m.row
	row.Delivered = true
	for i, a := range row.Fields.Attachments() {
		if c := m.claimOn(a.Blob); c != nil && c.missed {
			row.Skipped |= 1 << i
		}
	}
	if !m.saved {
		m.relays = nil
	}
	o.end(m, row)
}

// end is the only way in which a message leaves its stream. The row says whether it is delivered, cancelled or abandoned.
func (o *Outbox) end(m *message, row rows.Message) {
	store := o.env.Store
	o.untrack(m)
	o.unspare(m)
	store.Delete(rows.PositionKey(rows.WaitingTable, m.pos))
	store.Delete(rows.PositionKey(rows.SealedTable, m.pos))
	if row.Cancelled {
		o.parts.Index.Cancelled(m.pos, row.Post)
	}
	if row.Erased && row.Lost {
		o.leaveStub(m, &row)
	}
	firstOfPost := o.startLife(m.pos, &row) && row.Post != noPost && o.isWhole(&row)
	row.SaltToSend = letter.Salt{}
	record.Put(store, rows.PositionKey(rows.OutboxTable, m.pos), &row)
	if firstOfPost {
		o.startLivesOf(row.Post)
	}
	o.followDelivery(m.pos, &row)
	m.dropFormerAcks()
	o.markTaken(m, &row)
	if len(m.nearbyAcks) > 0 && !row.Cancelled {
		o.keep(m)
	} else if isSpent(&row) {
		o.remove(m.pos, &row)
	}
	store.Sync(func() {
		if !row.Cancelled && !m.bypassed {
			o.showSaved(m) // programs may count on each state's coming in turn
		}
		if m.shown == report.Queued {
			o.unsaved--
		} else if m.givenUp && (row.Cancelled || m.bypassed) {
			o.notices--
		}
		o.noteEnded(m.pos, &row)
		m.shown = report.Delivered
		if o.waiting[m.pos] == m { // or it has been recalled since
			delete(o.waiting, m.pos)
		}
		o.notify(report.Progressed, o.describeOne(m.pos, &row), &row)
	})
	o.parts.Moved(row.Peer)
	o.parts.Index.Ended(m.pos)
	o.parts.Ended(m.pos, &row)
}

// unspare follows a message of whose blobs this device no longer has the only copy, or that needs none.
func (o *Outbox) unspare(m *message) {
	if m.unspared {
		return
	}
	m.unspared = true
	for _, c := range m.claims {
		o.parts.Shelf.Sent(c.blob)
	}
}

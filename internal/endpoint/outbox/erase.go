package outbox

import (
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/record"
)

// Delete erases a message. One that has ended leaves the outbox. One that is on its way loses its text, as blank.go tells. A Sync must follow.
func (o *Outbox) Delete(pos uint64) error {
	row, found := o.rowAt(pos)
	m := o.waiting[pos]
	switch {
	case !found || pos > o.synced:
		return report.ErrNoMessage
	case m == nil || !m.stream.has(m):
		if o.discard(pos, &row); !o.eraseCopies(row.Copies) {
			return report.ErrHidden
		}
		return nil
	case row.Fields.Automatic() || row.Fields.Has(label.RollCall): // teams and roll calls count on these
		return report.ErrStillNeeded
	case !o.mayHaveLeft(m) && row.Lead == 0 && !row.Erased && !o.hasLeft(row.Post):
		return report.ErrQueued
	}
	if o.erase(m); !o.eraseCopies(row.Copies) || !m.row.Blank {
		return report.ErrHidden
	}
	return nil
}

// hasLeft reports whether some message of a post can no longer be cancelled. All of them ask in turn, so the answer is kept for the moment.
func (o *Outbox) hasLeft(post proof.MessageID) bool {
	if post == noPost {
		return false
	}
	if o.postsLeft == nil {
		o.postsLeft = make(map[proof.MessageID]bool)
		o.env.Host.After(0, func() { o.postsLeft = nil })
	}
	if _, known := o.postsLeft[post]; !known {
		held := 0
		for _, m := range o.waiting {
			if m.row.Post == post && !m.left && m.stream.has(m) {
				held++
			}
		}
		o.postsLeft[post] = o.parts.Index.Uncancelled(post) > held
	}
	return o.postsLeft[post]
}

// isSpent reports whether a message leaves the outbox as soon as it has ended. An erased one stays only to show that it was given up.
func isSpent(row *rows.Message) bool { return isTransient(row) || row.Erased && !row.Lost }

func (o *Outbox) remove(pos uint64, row *rows.Message) {
	o.bequeath(pos, row)
	o.noteErasing(pos, row)
	if isForAllDevices(row) {
		o.parts.People.Removed(row.Person(), pos)
	}
	isReached := row.Delivered || (row.Copies != nil && o.HasReached(pos, row))
	o.env.Store.Delete(rows.PositionKey(rows.OutboxTable, pos))
	if isReached {
		o.ledger().add(pos)
	}
	o.forgetFate(row)
	for _, blob := range row.Fields.Blobs() {
		o.parts.Shelf.Release(blob)
	}
	o.parts.Index.Remove(rows.OutboxTable, pos, row)
	o.forgetSum(pos, row, isReached)
	o.stopLife(pos, row)
}

// startLife starts a message's life, if it has one that has yet to start. The caller stores the row.
func (o *Outbox) startLife(pos uint64, row *rows.Message) (started bool) {
	life := row.Fields.Life()
	if life == 0 || row.ExpiresMs != 0 || row.Erased || row.Lead != 0 { // a copy goes with its lead
		return false
	}
	row.ExpiresMs = o.parts.Expiry.Begin(life)
	o.parts.Expiry.Add(row.ExpiresMs, rows.OutboxTable, pos)
	return true
}

func (o *Outbox) stopLife(pos uint64, row *rows.Message) {
	if row.ExpiresMs != 0 {
		o.parts.Expiry.Remove(row.ExpiresMs, rows.OutboxTable, pos)
		row.ExpiresMs = 0
	}
}

// startLivesOf follows a post's first whole delivery. Its messages share one text, which must not wait for a phone that stays off.
func (o *Outbox) startLivesOf(post proof.MessageID) {
	for _, pos := range o.parts.Index.OfPost(post) {
		if m := o.waiting[pos]; m != nil && m.stream.has(m) && o.startLife(pos, &m.row) {
			record.Put(o.env.Store, rows.PositionKey(rows.OutboxTable, pos), &m.row)
			o.parts.Index.Changed(m.row.Conversation())
		}
	}
}

// startOverdueLives is for the posts that release 4.0.0 left waiting. It timed each of their messages by itself.
func (o *Outbox) startOverdueLives(loaded []*message) {
	seen := map[proof.MessageID]bool{noPost: true}
	for _, m := range loaded {
		if post := m.row.Post; !seen[post] && m.row.ExpiresMs == 0 && !m.row.Erased && m.row.Fields.Life() > 0 {
			seen[post] = true
			if o.hasReachedSomeone(post) {
				o.startLivesOf(post)
			}
		}
	}
}

// hasReachedSomeone reports whether a post has had a whole delivery. Any that has been erased since is taken to have been whole.
func (o *Outbox) hasReachedSomeone(post proof.MessageID) bool {
	tally, _ := o.parts.Index.Post(post)
	for _, pos := range o.parts.Index.OfPost(post) {
		if row, _ := o.rowAt(pos); row.Delivered && !o.isWhole(&row) {
			tally.Delivered--
		}
	}
	return tally.Delivered > 0
}

// isWhole reports whether another device has all of a message.
func (o *Outbox) isWhole(row *rows.Message) bool {
	return row.Delivered && row.Skipped == 0 && row.Peer != o.env.Identity.Name
}

// Expire erases a message whose time is up.
func (o *Outbox) Expire(pos uint64) {
	row, found := o.rowAt(pos)
	if !found {
		return
	}
	if m := o.waiting[pos]; m != nil && m.stream.has(m) {
		o.erase(m)
		row = m.row
	} else {
		o.discard(pos, &row)
	}
	o.eraseCopies(row.Copies)
	o.env.Store.Sync(func() { o.env.Notify(report.Event{Kind: report.Expired, Outgoing: o.describeRow(pos, &row)}) })
}

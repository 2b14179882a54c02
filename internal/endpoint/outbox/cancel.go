package outbox

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
)

// A message can be cancelled only if no letter of it has left, in any run. After a crash every sealed letter counts
// as having left. So letters are sealed only when they are about to leave, and a clean stop unseals those that did not.

// Cancel takes back a message that has not left, and calls done once that is on disk.
func (o *Outbox) Cancel(pos uint64, done func(report.Outgoing, error)) {
	row, found := o.rowAt(pos)
	m := o.waiting[pos]
	switch {
	case !found || pos > o.synced:
		done(report.Outgoing{}, report.ErrNoMessage)
		return
	case row.Cancelled:
	case m == nil || o.mayHaveLeft(m):
		done(o.describeRow(pos, &row), report.ErrLeft)
		return
	case o.parts.Restates != nil && o.parts.Restates(row.Fields):
		done(o.describeRow(pos, &row), report.ErrCallStands)
		return
	default:
		row.Cancelled = true
		o.cancel(m)
		o.parts.LeaveMark(cancelMark(m.ref.ID))
		o.cancelCopies(m)
	}
	o.env.Store.Sync(func() {
		if stored, found := o.rowAt(pos); found {
			row = stored
		}
		done(o.describeRow(pos, &row), nil)
	})
}

// GiveUp is Cancel, but it also ends a long text that has partly left, so that later mail need not wait for the rest.
// Such a text is abandoned and not cancelled, since relays may have had all of it unseen. So is a restored message that awaits word of a cancel.
func (o *Outbox) GiveUp(pos uint64, done func(report.Outgoing, error)) {
	row, _ := o.rowAt(pos) // a message that has ended waits until that is on disk
	o.giveUpCopies(pos, &row)
	if m := o.waiting[pos]; m != nil && !row.Cancelled && pos <= o.synced && m.left && m.stage < acknowledged && m.holdsBack() {
		o.endAsAbandoned(m)
		o.reportGivenUp(m)
		o.parts.GaveUp(m.row.Peer)
	} else if m != nil && m.mayBeCancelled && m.stream.has(m) && m.stage <= sealed { // the lost store may have sent it
		o.endAsAbandoned(m)
		o.transmitter.proceed(m.stream)
	}
	o.Cancel(pos, done)
}

func (o *Outbox) cancel(m *message) {
	row := m.row
	row.Cancelled = true
	o.writeAfter(m)
	o.withdraw(m)
	o.end(m, row)
}

// mayHaveLeft reports whether a message or any of its copies can no longer be taken back.
func (o *Outbox) mayHaveLeft(m *message) bool {
	return m.left || slices.ContainsFunc(m.row.Copies, func(pos uint64) bool {
		further, waits := o.waiting[pos]
		row, _ := o.rowAt(pos)
		return !row.Cancelled && (!waits || further.left) && !(row.IsOwnCopy() && o.postGoesOn(&m.row))
	})
}

// cancelCopies follows the cancelling of a lead. It recalls none that relays are known to have.
func (o *Outbox) cancelCopies(lead *message) {
	o.handOnOwnCopies(lead.pos)
	for _, e := range o.family(lead.pos, &lead.row)[1:] {
		m := o.waiting[e.pos]
		if m != nil && m.stream.has(m) && (!m.left || m.mayBeCancelled) && !m.isAtRelays() {
			o.cancel(m)
			o.parts.LeaveMark(cancelMark(m.ref.ID))
			o.transmitter.proceed(m.stream)
		}
	}
}

// giveUpCopies comes before a lead is given up. Those of a text that can no longer be cancelled go one by one, as far as they can.
func (o *Outbox) giveUpCopies(pos uint64, lead *rows.Message) {
	if m := o.waiting[pos]; m == nil || !o.mayHaveLeft(m) || !(m.holdsBack() || m.mayBeCancelled) {
		return
	}
	for _, at := range lead.Copies {
		o.GiveUp(at, func(report.Outgoing, error) {})
	}
	if m := o.waiting[pos]; m.stream.has(m) {
		m.left = true // a copy has, so it is abandoned and not cancelled
	}
}

// abandon gives up a message that damage has made impossible to send.
func (o *Outbox) abandon(m *message) {
	o.env.Log.Warn("a damaged message is given up", "to", m.row.Peer, "position", m.pos)
	o.endAsAbandoned(m)
}

func (o *Outbox) endAsAbandoned(m *message) {
	o.withdraw(m)
	row := m.row
	row.Cancelled, row.Lost = true, true
	o.end(m, row)
}

// setAside lets later mail pass a long text whose files are away. It waits outside the queue for a start that finds them.
func (o *Outbox) setAside(m *message) {
	o.withdraw(m)
	o.dequeue(m)
	o.retract(m)
	o.requeue(m)
	o.announce(m, report.Progressed)
}

func (o *Outbox) bodyIsAway(m *message) bool {
	return m.body() != nil && o.parts.Shelf.Away(m.body().blob)
}

// takeBackReturned gives messages that were set aside their places again, once their files are back or lost for good.
func (o *Outbox) takeBackReturned() {
	for _, s := range o.active {
		for _, m := range s.enclosed {
			if m.stage == written && !s.queues(m) && !o.bodyIsAway(m) {
				s.queue, o.byID[m.ref.ID] = slices.Insert(s.queue, search(s.queue, m.pos), m), m
				o.unseal(s, m.pos)
			}
		}
	}
}

// withdraw comes before a message leaves the queue undelivered. The letters behind it name its own, so they are sealed again.
func (o *Outbox) withdraw(m *message) {
	m.era++
	if s := m.stream; s.queues(m) {
		o.unseal(s, m.pos+1)
		o.transmitter.abandonFlights(s, m.pos)
	}
}

// Stop unseals the letters that have not left, so that the next run can still cancel their messages.
func (o *Outbox) Stop() {
	o.stopped = true
	o.unsealUnsent()
}

func (o *Outbox) unsealUnsent() {
	for _, s := range o.active {
		letters := s.between(0, s.sealed)
		first := len(letters)
		for first > 0 && !letters[first-1].left {
			first--
		}
		if first < len(letters) {
			o.unseal(s, letters[first].pos)
		}
	}
}

// WentBack follows the news that the store was restored or copied. What it held at the start may have left since, or been cancelled. So may
// later mail, since a device can be backed up while it runs. What has yet to leave is sealed again, so that it tells its recipient of the break.
func (o *Outbox) WentBack() {
	o.unsealUnsent()
	for _, s := range o.active {
		for _, m := range s.between(0, max(o.loaded, o.synced)) {
			if !o.mayBeInACopy(m) {
				continue
			}
			if m.pos <= o.loaded {
				m.doubtWriting(o.env.Store)
			}
			if !m.left || (s.via == nil && m.stage < vouchedFor && !m.saved && m.where.Place == report.NotCarried) {
				m.left, m.mayBeCancelled = true, true
				m.save(o.env.Store)
			}
		}
	}
	o.searchForMarks()
}

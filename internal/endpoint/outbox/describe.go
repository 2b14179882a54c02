package outbox

import (
	"cmp"
	"strings"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
)

// describeOne describes any message of the outbox, without regard to its copies. One that does not wait, and has no stored fate, is shown as abandoned.
func (o *Outbox) describeOne(pos uint64, row *rows.Message) report.Outgoing {
	if m := o.waiting[pos]; m != nil {
		return o.describe(m)
	}
	ended := *row
	ended.Lost = row.Lost || (!row.Cancelled && !o.isDelivered(pos, row))
	sent := o.withFate(ended.Outgoing(pos, report.Delivered), row)
	sent.Expires = o.parts.Expiry.OnWall(sent.Expires)
	return sent
}

// describe shows a waiting message as it is on disk, with why it waits.
func (o *Outbox) describe(m *message) report.Outgoing {
	s, sent := m.stream, m.row.Outgoing(m.pos, m.shown)
	if m.stage < acknowledged {
		sent.Reason, sent.OldReason = s.lastReason, s.lastReason != s.reason && s.lastReason != ""
	}
	if m.shown == report.Queued {
		sent.Where = m.whereabouts()
	}
	if m.shown == report.Queued && m.awaitsCheck {
		sent.Reason, sent.OldReason = o.parts.People.WhyUnchecked(m.row.Person()), false
	}
	sent.NoDevice, sent.Expires = s.standing == denied, o.parts.Expiry.OnWall(sent.Expires)
	if sent.NoDevice && !o.isChecked(m.pos, &m.row) { // she may have another
		sent.NoDevice, sent.OldReason = false, sent.Reason != ""
	}
	if m.row.Erased && m.stage < acknowledged {
		sent.Reason = strings.TrimSuffix(m.row.Outgoing(m.pos, m.shown).Reason+"; "+sent.Reason, "; ")
	} else if !m.row.Erased && len(m.claims) > 0 {
		o.describeClaims(m, &sent)
	}
	o.describeOutage(m, &sent)
	return o.withFate(sent, &m.row)
}

func (o *Outbox) describeClaims(m *message, sent *report.Outgoing) {
	sent.Attachments = report.Describe(m.row.Fields)
	for _, c := range m.claims {
		sent.Reason = cmp.Or(sent.Reason, o.claimer.reason(c))
	}
	if m.shown == report.Saved && m.stage == acknowledged && m.state() != report.Delivered && len(sent.Attachments) > 0 {
		sent.Reason = cmp.Or(sent.Reason, "the recipient has the text, and has yet to fetch all that is attached")
	}
	for i, a := range m.row.Fields.Attachments() {
		shown, c := &sent.Attachments[i], m.claimOn(a.Blob)
		switch {
		case c == nil || (c.shown == report.Delivered && !c.missed):
			shown.State, shown.Bytes = report.Complete, shown.Size
		case c.shown == report.Delivered:
			shown.State, shown.Reason = report.Lost, report.MissedReason
		case c.shown == report.Saved:
			shown.Bytes = shown.Size
		default:
			shown.Bytes, shown.Reason = o.claimer.uploads.Staged(a.Blob), o.claimer.reason(c)
		}
	}
}

// announce tells the user of a message's progress or of why it waits, if it is on disk and still waits.
func (o *Outbox) announce(m *message, kind report.EventKind) {
	if m.pos <= o.synced && o.waiting[m.pos] == m {
		o.notify(kind, o.describe(m), &m.row)
	}
}

// explain tells the user why a stream's first unsaved message waits.
func (o *Outbox) explain(s *stream, reason string) {
	news := reason != s.reason
	o.setReason(s, reason)
	if m := s.after(s.saved); m != nil && news {
		o.announce(m, report.Progressed)
	}
}

// setReason stores it, so that a later run can show it without connecting.
func (o *Outbox) setReason(s *stream, reason string) {
	s.reason = reason
	if s.lastReason != reason {
		s.lastReason = reason
		s.save(o.env.Store)
	}
}

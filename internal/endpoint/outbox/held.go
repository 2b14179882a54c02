package outbox

import (
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
)

// Beside a silent relay or mirror, the search for a newer roster takes up to a minute, and nothing is saved before it ends.
// Meanwhile the user is told what is already proved: two of the roster's owners have given receipts. That is not stored,
// since receipts are not.

// showHeld follows a message that lacks only the search.
func (o *Outbox) showHeld(m *message) {
	if m.heldSince.IsZero() && m.shown == report.Queued && m.isHeld() {
		m.heldSince = o.env.Host.Clock().Wall
		o.announce(m, report.Progressed)
	}
}

// unshowHeld takes that back from the messages whose receipts no longer count.
func (o *Outbox) unshowHeld(s *stream) {
	for _, m := range s.all() {
		if !m.heldSince.IsZero() && m.shown == report.Queued && !m.isHeld() {
			m.heldSince = time.Time{}
			o.announce(m, report.Progressed)
		}
	}
}

func (m *message) isHeld() bool {
	return (m.stage >= vouchedFor || m.receipts.paired()) && !m.lacksClaimReceipts()
}

// whereabouts says how far a queued message has come.
func (m *message) whereabouts() report.Whereabouts {
	if !m.heldSince.IsZero() && m.isHeld() {
		return report.Whereabouts{Place: report.WithTwoRelays, Since: m.heldSince}
	}
	return m.where
}

package sim

import (
	"fmt"
	"slices"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/relay/node"
)

// auditCopies checks, from now on, that saved mail is on two disks whenever no loss is open. The operator has destroyed all that
// was called safe, so this holds each such verdict, and each loss that is called made good, to its word.
func (m *mover) auditCopies() {
	m.After(auditEvery, m.auditCopies)
	if m.hasLiars() || !m.lastLossIsOver() {
		return
	}
	check := func(mail fmt.Stringer, holders []*Relay) {
		if !slices.ContainsFunc(holders, func(r *Relay) bool { return r != holders[0] }) {
			m.Failf("P2: no loss is open, and %s is saved and only on %v\n%s", mail, holders, m.describe())
		}
	}
	for _, message := range m.Messages {
		for _, l := range message.Letters {
			if l.saved && l.owed() && !l.refused {
				check(l, l.On)
			}
		}
		for _, c := range m.claimsOf(message) {
			if c.saved && c.owed() && !c.letter.refused {
				check(c, c.on)
			}
		}
	}
}

// auditEnds checks, from now on, that an end which every relay has stored binds all later relays and stores too.
// None takes what the phone writes afterwards, unless a liar hands it on, and none helps to save mail for it.
func (m *mover) auditEnds() {
	m.After(auditEvery, m.auditEnds)
	for _, d := range m.Devices {
		unaware := func(r *Relay) bool { return !r.Destroyed && !r.hasStoredEndOf(d) }
		if d.Revoked && m.ended[d] == 0 && !slices.ContainsFunc(m.Relays, unaware) {
			m.ended[d] = m.Elapsed()
		}
	}
	for _, message := range m.Messages {
		hadEnded := func(d *Device) bool { return m.ended[d] != 0 && m.ended[d] < message.sentAt }
		for _, l := range message.Letters {
			if hadEnded(message.From) && len(l.ever) > 0 && !m.hasLiars() {
				m.Failf("rule 23: %v took %s, which was written after its sender was revoked", l.ever, l)
			}
			if hadEnded(l.To) && l.saved {
				m.Failf("rule 23: %s is saved for %s, which was revoked before it was written", l, l.To)
			}
		}
	}
}

func (r *Relay) hasStoredEndOf(d *Device) bool {
	var records []*card.Card
	for key, value := range r.Disk.Table() {
		if key[0] == node.CardTable && string(card.NameIn(value)) == d.Identity.Name {
			record, err := card.Parse(value)
			r.Net.Must(err)
			records = append(records, record)
		}
	}
	view := holder.Judge(records, r.Net.Bundle.Roster)
	return view.Gone(d.Card.KeyID())
}

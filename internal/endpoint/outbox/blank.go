package outbox

import (
	"crypto/hmac"
	"crypto/sha256"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A message can be erased while it is on its way. It is hidden at once, and made blank as soon as it has a letter: its text, its
// salt and its keys go. The letter and the encrypted blobs stay until their acks, since later letters name that one. This device
// can open none of them.
//
// A blank message cannot be sealed again. If its letter no longer serves, it is given up, and a notice goes in its place, from
// which its recipient reports a gap.

// erase hides a waiting message, and makes it blank if it can.
func (o *Outbox) erase(m *message) {
	if !m.row.Erased {
		o.rewrite(m, func(row *rows.Message) {
			row.Erased = true
			o.stopLife(m.pos, row)
		})
	}
	o.blankIfDue(m)
}

// rewrite changes the row that listings show of a waiting message.
func (o *Outbox) rewrite(m *message, change func(*rows.Message)) {
	before := m.row
	change(&m.row)
	record.Put(o.env.Store, rows.PositionKey(rows.OutboxTable, m.pos), &m.row)
	o.parts.Index.Erase(m.pos, &before, &m.row)
}

// blankIfDue takes a hidden message's text, unless a letter may yet be made of it. That is so while the one before can
// be cancelled, since this one names it.
func (o *Outbox) blankIfDue(m *message) {
	if !m.row.Erased || m.row.Blank {
		return
	}
	before := m.stream.before(m.pos)
	hasLetter := m.stage >= sealed && (m.left || before == nil || before.left)
	if !hasLetter && !o.parts.Cards.HasNoPhone(m.row.Peer) && !o.parts.Cards.Revoked() {
		return
	}
	o.rewrite(m, func(row *rows.Message) {
		row.Blank, row.Fields, row.Salt, row.SaltToSend = true, row.Fields.Blanked(), [8]byte{}, letter.Salt{}
	})
	// A guess at the text could be tested with the salt or the sum. The key's tick tells that the letter has one.
	m.salt, m.key, m.left = letter.Salt{}, letter.MessageKey{Tick: m.key.Tick}, m.left || hasLetter
	o.blankSum(m.pos)
	o.boxes.Put(m.row.Peer, nil) // its secret, in memory, would open the letter
	var stored sealedRow
	record.Get(o.env.Store, rows.PositionKey(rows.SealedTable, m.pos), &stored)
	if stored.salt != (letter.Salt{}) && o.env.Store.Take(int64(len(stored.letter))) { // 4.0.0 wrote it; the text must go even on a full disk
		m.putLetter(o.env.Store, stored.letter)
	}
	m.save(o.env.Store)
	o.env.Store.Sync(func() {})
}

// blankHidden follows news of a name that has no card.
func (o *Outbox) blankHidden(s *stream) {
	for _, m := range s.all() {
		o.blankIfDue(m)
	}
}

// hasOnlyItsLetter reports whether the stored letter is all that can be sent of a message.
func (m *message) hasOnlyItsLetter() bool { return m.row.Blank && !m.givenUp }

// A letterUse is what can be done with a blank message's letter, when its turn to be sealed has come again.
type letterUse uint8

const (
	unusable    letterUse = iota
	usable                // as it is
	usableLater           // once the mail before it is acknowledged, since it names another letter than that now has
)

// judgeLetter allows only a letter that the recipient's owners will take, or it would hold up all later mail.
func (o *Outbox) judgeLetter(m *message, to wire.KeyID) letterUse {
	var l wire.Letter
	if _, sound := o.storedLetter(m, &l); !sound || l.ToKey != to || m.spoilt || !o.ownersTake(&l) {
		return unusable
	}
	before, free := m.stream.before(m.pos), l.After.IsZero() || m.beforeAck != nil
	switch {
	case before == nil && free, before != nil && before.ref == l.After:
		return usable
	case free, before != nil && before.ref.ID == l.After.ID:
		return usableLater
	}
	return unusable
}

// giveUpBlank turns a blank message into the notice of its loss. That keeps its place, so the gap is reported before later mail is shown.
func (o *Outbox) giveUpBlank(m *message) {
	o.env.Log.Warn("an erased message is given up, since it would have to be sealed again", "to", m.row.Peer, "position", m.pos)
	o.unspare(m)
	for _, c := range m.claims {
		o.claimer.forget(c)
		o.parts.Shelf.Release(c.blob)
	}
	m.claims, m.stream.enclosed = nil, without(m.stream.enclosed, m)
	delete(o.byID, m.ref.ID)
	o.rewrite(m, func(row *rows.Message) { row.Fields = row.Fields.WithoutBlobs() })
	m.givenUp, m.erasedID, m.salt, m.left, m.saved = true, m.ref.ID, o.noticeSalt(m.ref.ID), true, false
	m.key, m.spoilt, m.lastChance, m.nearbyAcks, m.after, m.beforeAck = letter.MessageKey{}, false, false, nil, wire.ID{}, nil
	m.name(o.key(), nil)
	o.byID[m.ref.ID] = m
	m.save(o.env.Store)
	if m.shown == report.Queued {
		o.unsaved--
	}
	m.shown, m.era, o.notices = report.Abandoned, m.era+1, o.notices+1
	o.env.Store.Sync(func() { o.announce(m, report.Progressed) })
}

// noticeSalt gives a notice the same id in every copy of the store, so that a backup reports no second gap. Relays cannot work it out.
func (o *Outbox) noticeSalt(erased wire.ID) letter.Salt {
	mac := hmac.New(sha256.New, o.env.Identity.Key.Seed())
	mac.Write(append([]byte("driftwood/5 erased\x00"), erased[:]...))
	return letter.Salt(mac.Sum(nil))
}

// leaveStub takes all but its row from an erased message that has ended. That stays to show that it was given up, or in case it will be.
func (o *Outbox) leaveStub(m *message, row *rows.Message) {
	for _, blob := range row.Fields.Blobs() {
		o.parts.Shelf.Release(blob)
	}
	row.Blank, row.Fields, row.Salt = true, row.Fields.WithoutBlobs().Blanked(), [8]byte{}
	o.blankSum(m.pos)
	o.parts.Index.Erase(m.pos, &m.row, row)
}

// blankedSum takes the place of the hash by which a repeat of a send is compared.
var blankedSum = []byte{2}

func (o *Outbox) blankSum(pos uint64) {
	if o.env.Store.Get(sumKey(pos)) != nil {
		o.env.Store.Put(sumKey(pos), blankedSum)
	}
}

func (m *message) notice() *label.Label {
	return &label.Label{Sent: m.row.SentMs, Fields: label.Fields{{Kind: label.Erased, Value: m.erasedID[:]}}}
}

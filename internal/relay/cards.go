package relay

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"tideline.example/driftwood/internal/card"
	"tideline.example/driftwood/internal/record"
	"tideline.example/driftwood/internal/wire"
)

// cardTable has every name's newest card. Every relay keeps them all, so that a look-up or a
// revocation never waits for another cell.
type cardTable struct {
	byName map[string]*cardRow
	table  table[*cardRow]
}

type cardRow struct {
	card     *card.Card
	keyID    wire.KeyID
	hash     uint64
	standing card.Standing // a void card is kept, in case a thief's roster voided it
}

func (c *cardRow) order() uint64 { return c.hash }

func (c *cardRow) describe(text []byte) []byte {
	if c.standing == card.Void {
		return text
	}
	return append(text, c.card.Sig[:]...)
}

func (t *cardTable) current(name string) (*cardRow, bool) {
	row := t.byName[name]
	return row, row != nil && row.standing != card.Void
}

func (t *cardTable) put(c *card.Card) *cardRow {
	row := t.byName[c.Name]
	if row == nil {
		sum := sha256.Sum256([]byte(c.Name))
		row = &cardRow{hash: binary.BigEndian.Uint64(sum[:])}
		t.byName[c.Name] = row
		t.table.add(row)
	}
	row.card, row.keyID = c, c.KeyID()
	t.table.touch(row)
	return row
}

// isNews reports whether a card, if it proves true, would replace what the relay has.
func (t *cardTable) isNews(c *card.Card) bool {
	row, ok := t.current(c.Name)
	return !ok || c.Supersedes(row.card)
}

// reviewCards follows a new roster's enrollers.
func (r *Relay) reviewCards() {
	for _, row := range r.cards.byName {
		if standing := row.card.Standing(r.roster); standing != row.standing {
			row.standing = standing
			r.cards.table.touch(row)
		}
	}
	for _, s := range r.senders {
		s.void = s.card.Standing(r.roster) == card.Void
	}
}

// parseCard returns nil for a card that cannot be good, and says whether one is verified
// already. Most are, which keeps signatures off the path of mail.
func (r *Relay) parseCard(data []byte) (c *card.Card, verified bool) {
	c, err := card.Parse(data)
	if err != nil || c.Standing(r.roster) == card.Void {
		return nil, false
	}
	same := func(known *card.Card) bool { return known.Sig == c.Sig && bytes.Equal(known.Bytes(), data) }
	if row, ok := r.cards.current(c.Name); ok && same(row.card) {
		return row.card, true
	}
	if s := r.senders[senderOn(c)]; s != nil && same(s.card) {
		return s.card, true
	}
	return c, false
}

// checkCard verifies one card on the loop, and learns it. It returns nil for a bad one.
func (r *Relay) checkCard(data []byte) *card.Card {
	c, verified := r.parseCard(data)
	if c == nil || !verified && c.Verify(r.roster) != nil {
		return nil
	}
	r.learn(c)
	return c
}

// learn takes a verified card, and reports whether it was news.
func (r *Relay) learn(c *card.Card) bool {
	standing := c.Standing(r.roster)
	if standing == card.Void || !r.cards.isNews(c) {
		return false
	}
	row := r.cards.put(c)
	row.standing = standing
	r.store.Put(record.Key(cardsTable, c.Name), c.Bytes())

	// A card signed anew keeps the sender's saved mail provable if the old enroller goes.
	if s := r.senders[senderOn(c)]; s != nil && !c.Revoked {
		wasVoid := s.void
		s.card, s.void = c, false
		r.saveSender(s)
		if wasVoid {
			r.reviveSender(s)
		}
	}
	for _, m := range r.namesakes[c.Name] {
		wasRevoked := m.revoked
		if r.place(m); wasRevoked && r.mustHandOff(m) {
			r.restartCustody()
		}
		r.tellSenders(m)
	}
	if s := r.sessions[c.Name]; s != nil {
		r.reviewSession(s)
	}
	return true
}

// tellSenders shows a lost phone's new card to those who have mail waiting for it. Their next
// offer would find out too, but that may be hours away.
func (r *Relay) tellSenders(m *mailbox) {
	for _, l := range m.lanes {
		if last := l.convs[len(l.convs)-1]; m.revoked && last.Held != 0 {
			r.reply(last.origin, r.cardFrame(m.name))
		}
	}
}

func (r *Relay) reviveSender(s *sender) {
	for l := range r.laneTable.all {
		if l.from == s {
			r.place(l.to)
			r.resumeLane(l)
		}
	}
}

// mayUpload is the standing of a device key, as far as this relay has heard.
func (r *Relay) mayUpload(device *card.Card) wire.Reason {
	switch row, ok := r.cards.current(device.Name); {
	case !ok:
		return wire.BadCard
	case row.card.Revoked || row.card.Key != device.Key:
		return wire.SenderRevoked
	case row.standing == card.Retired:
		return wire.EnrollerRetired
	}
	return wire.None
}

func (r *Relay) cardFrame(name string) wire.Frame {
	if row, ok := r.cards.current(name); ok {
		return &wire.Cards{Cards: [][]byte{row.card.Bytes()}}
	}
	return &wire.Unknown{Name: name}
}

func (r *Relay) lookup(c *contact, f *wire.Lookup) {
	if _, known := r.cards.current(f.Name); !known && c.session != nil && r.askElsewhere(c.session, f) {
		return
	}
	if c.session != nil || c.role == operator {
		c.link.Send(r.cardFrame(f.Name))
	}
}

// askElsewhere passes a look-up to another cell, if one can be reached. A new relay serves
// devices long before it has checked every card, and in a new cell its cellmates know no more.
func (r *Relay) askElsewhere(s *session, f *wire.Lookup) bool {
	first := r.chance.IntN(len(r.cells))
	for i := range r.cells {
		cell := (first + i) % len(r.cells)
		if cell != r.cell && !slices.ContainsFunc(r.cells[cell][:], func(p *peer) bool { return !p.open }) {
			r.gathering.Put(lookupKey(s.ticket, f.Name), new(gather))
			r.fanOut(s, cell, f, false)
			return true
		}
	}
	return false
}

func lookupKey(ticket uint64, name string) gatherKey {
	sum := sha256.Sum256([]byte(name))
	return gatherKey{ticket: ticket, subject: wire.ConvID(sum[:])}
}

// urgentCards is the most replacements and revocations that are passed to every relay at
// once. A larger batch spreads by comparison.
const urgentCards = 8

// takeCards verifies off the loop. Cards prove themselves, so anyone may bring them.
func (r *Relay) takeCards(from *contact, f *wire.Cards) {
	size := 0
	for _, data := range f.Cards {
		size += len(data)
	}
	r.enqueue(from, size, func(done func()) {
		var news []*card.Card
		for _, data := range f.Cards {
			if c, _ := r.parseCard(data); c != nil && r.cards.isNews(c) {
				news = append(news, c)
			}
		}
		if len(news) == 0 {
			done()
			return
		}
		current := r.roster
		r.host.Background(func() {
			for i, c := range news {
				if c.Verify(current) != nil {
					news = news[:i]
					break
				}
			}
		}, func() {
			r.spread(from, news)
			done()
		})
	})
}

func (r *Relay) spread(from *contact, news []*card.Card) {
	var urgent wire.Cards
	for _, c := range news {
		if r.learn(c) && c.Serial > 1 {
			urgent.Cards = append(urgent.Cards, c.Bytes())
		}
	}
	if from.role != seatedRelay && len(urgent.Cards) > 0 && len(urgent.Cards) <= urgentCards {
		for _, p := range r.peers {
			p.send(&urgent)
		}
	}
}

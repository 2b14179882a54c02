package grants

import (
	"bytes"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// An ask or a grant is uploaded once, and nobody waits for its receipts. If either is lost, later mail brings another ask.

// An owedRow is an ask or a grant that has yet to leave.
type owedRow struct {
	to    string
	phone wire.KeyID
	due   wire.Date // for an ask
	asker []byte    // for a grant: the public key in its ask
	again bool      // it has left once, as its device stopped
}

func (r *owedRow) Code(c *wire.Coder) {
	c.Name(&r.to)
	c.Fixed(r.phone[:])
	r.due.Code(c)
	c.Bytes(&r.asker)
	if c.More() {
		c.Flags(&r.again)
	}
}

// Want plans an ask to a phone that has just taken some mail, unless the device has its grant or has lately asked.
func (s *Set) Want(name string, phone wire.KeyID) {
	row, now := s.rowFor(name, phone), s.env.Keeper.Now()
	if row.stage == granted && row.ranAhead(wire.DateOf(now)) {
		row.stage = unasked
	}
	if row.stage == granted {
		return
	}
	if row.stage == asking && now.Sub(row.askedAt.Time()).Abs() < pace.Backoff(timers.FirstAskRepeat, 2*(row.asks-1), timers.SlowestAskRepeat) {
		return
	}
	if !hasRoom(s.env) {
		return
	}
	if row.stage == unasked {
		s.env.Host.Random(row.askKey[:])
	}
	row.stage, row.asks, row.askedAt = asking, min(row.asks+1, mostCountedAsks), wire.DateOf(now)
	record.Put(s.env.Store, grantKey(name), &row)
	ask := owedRow{to: name, phone: phone, due: row.askedAt.Add(timers.AskDelay)}
	record.Put(s.env.Store, append(record.Numbered([]byte{rows.OwedAskTable}, uint64(ask.due)), name...), &ask)
	s.lookIn(timers.AskDelay)
}

// TakeLetter acts on an ask or a grant that its sender has signed. It reports false if that must wait for room.
// One that does not open, or is no longer of use, is passed over.
func (s *Set) TakeLetter(l *wire.Letter, from *card.Card) (done bool) {
	if !hasRoom(s.env) {
		return false
	}
	box, err := letter.OpenBox(l, from, s.env.Identity)
	if err != nil || s.cardOf(l.From, l.FromKey) == nil {
		return true
	}
	switch {
	case l.Form == wire.KeyGrant:
		s.takeGrant(l, box)
	case box.IsWarning(l):
		s.takeWarning(l)
	default:
		s.takeAsk(l, from, box)
	}
	return true
}

func (s *Set) takeAsk(l *wire.Letter, from *card.Card, box *letter.Box) {
	asker, err := box.OpenAsk(l)
	if err != nil {
		return
	}
	if s.unused(s.nameOf(from.Key)) == nil {
		s.calendar.renewSeed()
	}
	record.Put(s.env.Store, record.Key(rows.OwedGrantTable, l.From), &owedRow{to: l.From, phone: l.FromKey, asker: asker})
	s.lookIn(0)
}

func (s *Set) takeGrant(l *wire.Letter, box *letter.Box) {
	row := s.rowFor(l.From, l.FromKey)
	if row.stage != asking {
		return
	}
	if keys, err := box.OpenGrant(row.askKey, l); err == nil {
		record.Put(s.env.Store, grantKey(l.From), &grantRow{phone: row.phone, stage: granted, keys: keys})
		s.hooks.Changed(l.From)
	}
}

// cardOf is nil unless the phone still has the name.
func (s *Set) cardOf(name string, phone wire.KeyID) *card.Card {
	if c := s.cards.Usable(name); c != nil && c.KeyID() == phone {
		return c
	}
	return nil
}

// seal returns nil for an ask or a grant that is no longer of use.
func (s *Set) seal(owed *owedRow) (*wire.Letter, error) {
	to := s.cardOf(owed.to, owed.phone)
	if to == nil {
		return nil, nil
	}
	var ephemeral [32]byte
	var salt letter.Salt
	s.env.Host.Random(ephemeral[:])
	s.env.Host.Random(salt[:])
	box, err := letter.NewBox(s.env.Identity, to, ephemeral)
	if err != nil {
		return nil, err
	}
	switch {
	case len(owed.asker) == 0:
	case bytes.Equal(owed.asker, noAsker), s.crowdsDisk(s.nameOf(to.Key)):
		return box.SealWarning(salt), nil
	default:
		return box.SealGrant(owed.asker, s.grantFor(to.Key), salt, s.hooks.Encapsulate)
	}
	if row := s.rowFor(owed.to, owed.phone); row.stage == asking {
		return box.SealAsk(row.askKey, salt), nil
	}
	return nil, nil
}

// upload picks its relay by chance, so that no liar can keep a pair unprotected.
func (s *Set) upload(l *wire.Letter) {
	ref, cell := letter.Sign(s.env.Identity.Key, l), s.env.CellOf(l.To)
	frame := &wire.Upload{Letter: *l, Tags: s.env.LetterTags(l.To, ref)}
	ways := s.links.Ways(cell.Name)
	ways[s.env.Chance.IntN(len(ways))].Send(frame)
	s.links.Budget().NoteBulk()
}

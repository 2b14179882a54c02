package grants

import (
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/keytree"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A stage is how far a sender has come with one recipient's phone.
type stage uint8

const (
	unasked stage = iota
	asking        // it holds the private key of its ask
	granted       // it has erased that, and holds the keys of the ticks that it has yet to use
)

// A grantRow is what a sender holds for one name.
type grantRow struct {
	phone wire.KeyID
	stage stage

	askKey  letter.AskKey
	asks    int       // under that key
	askedAt wire.Date // when the last was planned

	keys   keytree.Span // a grant that ran ahead is used until the next comes
	usedAt wire.Date    // the latest time at which one was taken
}

// ranAhead reports whether a grant was used under a time that has proved far too late. The recipient may not
// erase the keys that are left, so the sender asks for another.
func (r *grantRow) ranAhead(now wire.Date) bool { return r.usedAt > now.Add(timers.FarthestTick) }

func (r *grantRow) Code(c *wire.Coder) {
	c.Fixed(r.phone[:])
	wire.Int(c, &r.stage, granted)
	if r.stage != granted {
		c.Fixed(r.askKey[:])
		wire.Int(c, &r.asks, mostCountedAsks)
		r.askedAt.Code(c)
	}
	hasKeys := r.stage == granted || !r.keys.Empty()
	if r.stage != granted && c.More() {
		c.Flags(&hasKeys)
	}
	if hasKeys {
		r.keys.Code(c)
		r.usedAt.Code(c)
	}
}

const mostCountedAsks = 16

func grantKey(name string) []byte { return record.Key(rows.GrantTable, name) }

// rowFor is unasked for a name that has passed to another phone, since that has another seed.
func (s *Set) rowFor(name string, phone wire.KeyID) (row grantRow) {
	if !record.Get(s.env.Store, grantKey(name), &row) || row.phone != phone {
		return grantRow{phone: phone}
	}
	return row
}

// Protects reports whether the next message to a name would have a key of its own and, if not, whether the device has asked for one.
func (s *Set) Protects(name string) (protects, asked bool) {
	to := s.cards.Usable(name)
	if to == nil {
		return false, false
	}
	row, now := s.rowFor(name, to.KeyID()), wire.DateOf(s.env.Keeper.Latest())
	return row.stage == granted && s.nextTick(&row, now) != 0 && !row.ranAhead(now), row.stage == asking
}

// nextTick is zero without a grant that has ticks left. So it is for a time long after the roster's expiry, since
// a wrong clock must not use up the grant.
func (s *Set) nextTick(row *grantRow, now wire.Date) letter.Tick {
	tick := max(letter.TickOf(now), letter.FirstWholeTick(row.keys))
	tooLate := now >= wire.DateOf(s.env.Roster().Expires).Add(timers.RestoreReach)
	if row.keys.Empty() || tooLate || !row.keys.Has(tick.LastLeaf()) {
		return 0
	}
	return tick
}

// NextKey returns a key for a message, or zero without a grant. It erases the grant up to the end of the key's tick,
// so the caller must store the key in this transaction.
func (s *Set) NextKey(to wire.Route, id wire.ID, now wire.Date) letter.MessageKey {
	row := s.rowFor(to.To, to.ToKey)
	tick := s.nextTick(&row, now)
	if tick == 0 {
		return letter.MessageKey{}
	}
	_, leaf, rest := row.keys.Split(tick.Leaf(id))
	row.keys, row.usedAt = rest.After(tick.LastLeaf()), max(row.usedAt, now)
	record.Put(s.env.Store, grantKey(to.To), &row)
	if row.stage != granted { // the recipient may not erase these keys
		s.Want(to.To, to.ToKey)
	}
	return letter.NewMessageKey(tick, id, leaf)
}

// Drop gives up a name's grant, when its phone has refused a letter under it. That phone may have lost its seed.
func (s *Set) Drop(name string) {
	s.env.Store.Delete(grantKey(name))
	s.hooks.Changed(name)
}

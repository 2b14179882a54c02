package directory

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// An entry is a name's row in the table of cards.
type entry struct {
	holder.Memory
	acquaintance

	view   holder.View
	judged *roster.Roster // under which the view was made
}

// entryFormat starts a row. A row of the first release is one card, which starts with 1.
const entryFormat = 2

// epochKey is the row of the table that has no name.
var epochKey = []byte{rows.CardTable}

func (e *entry) Code(c *wire.Coder) {
	format := uint64(entryFormat)
	c.Uint(&format)
	c.Require(format == entryFormat)
	e.Memory.Code(c)
	e.acquaintance.code(c)
}

func readEntry(row []byte) *entry {
	e := new(entry)
	if c, err := card.Parse(row); err == nil {
		e.Records, e.acquaintance = []*card.Card{c}, acquaintance{last: c.Key, met: []roster.Key{c.Key}}
	} else if row != nil && wire.UnmarshalRow(row, e) != nil {
		return new(entry) // relays have the records
	}
	return e
}

func (e *entry) judge(r *roster.Roster, epoch *holder.Epoch) { e.view, e.judged = e.Judge(r, epoch), r }

// entry is empty for a name that the device has seen nothing of.
func (d *Directory) entry(name string) *entry {
	e, cached := d.names.Get(name)
	current := d.env.Roster()
	if cached && e.judged == current {
		return e
	}
	if d.epoch.Follow(current) {
		record.Put(d.env.Store, epochKey, &d.epoch)
	}
	if !cached {
		e = readEntry(d.env.Store.Get(record.Key(rows.CardTable, name)))
		d.names.Put(name, e)
	}
	if e.Epoch != d.epoch.Number {
		// A thief of the last root may have listed a key that starts as a true enroller's does.
		e.Records = slices.DeleteFunc(e.Records, func(c *card.Card) bool { return c.Verify(current) == card.ErrSignature })
	}
	if name == d.env.Identity.Name {
		e.Learn([]*card.Card{d.card}, current, &d.epoch, d.env.Identity.KeyID())
	}
	e.judge(current, &d.epoch)
	return e
}

func (d *Directory) save(name string, e *entry) {
	record.Put(d.env.Store, record.Key(rows.CardTable, name), e)
}

package directory

import (
	"time"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// TakeCarried takes some records of one name that came by no link to a relay. They prove themselves.
func (d *Directory) TakeCarried(records [][]byte) {
	var good []*card.Card
	for _, data := range records[:min(len(records), holder.MaxSummary)] {
		c, err := card.Parse(data)
		if err != nil || c.Name != string(card.NameIn(records[0])) {
			return
		}
		c = d.verified(c)
		if c != nil {
			good = append(good, c)
		}
	}
	if good != nil {
		d.learn(good...)
	}
}

// Meet reports whether a neighbour's card is true. It learns it only if the name is known already, so that
// a courier does not come to have a list of the whole camp.
func (d *Directory) Meet(c *card.Card) bool {
	if d.Known(c.Name) {
		return d.Check(c) != nil
	}
	return c.Verify(d.env.Roster()) == nil
}

// Recheck asks two relays whether a member's card still holds, and confirms it if so. Like Meet, it learns nothing of a
// name that is not known, unless the card has lost that name.
func (d *Directory) Recheck(c *card.Card, done func(answered bool)) {
	asked, known := d.env.Keeper.Agreed()
	if !known {
		asked = d.env.Keeper.Latest()
	}
	first := d.refreshes[c.Name] == nil
	d.Refresh(c.Name, func(fresh bool) {
		if fresh {
			d.Confirm(c.Name, asked)
		}
		done(fresh)
	})
	if first {
		d.refreshes[c.Name].member = c
	}
}

// onlyVouchFor reports whether some records answer a Recheck about a stranger, and leave its card as good as it was.
func (d *Directory) onlyVouchFor(records []*card.Card) bool {
	name := records[0].Name
	r := d.refreshes[name]
	if r == nil || r.member == nil || d.Known(name) || d.searches[name] != nil {
		return false
	}
	view := holder.Judge(records, d.env.Roster())
	return view.Holds(r.member.KeyID())
}

// Confirm notes that the name's view has all that two relays knew at some time. For a pouch, that is when it was made.
func (d *Directory) Confirm(name string, at time.Time) {
	if c := d.Usable(name); c != nil && at.After(d.Confirmed(c)) {
		record.Put(d.env.Store, record.Key(rows.ConfirmedTable, name), &rows.Confirmation{Key: c.KeyID(), At: wire.DateOf(at)})
	}
}

// Confirmed is the latest such time, or the start of 1970 if the card has had none. One that is still to come was
// taken from a clock that has since been put back, and counts as none.
func (d *Directory) Confirmed(c *card.Card) time.Time {
	var last rows.Confirmation
	record.Get(d.env.Store, record.Key(rows.ConfirmedTable, c.Name), &last)
	if at := last.Of(c.KeyID()).Time(); at.Before(d.env.Keeper.Latest().Add(time.Minute)) {
		return at
	}
	return wire.Date(0).Time()
}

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

// Confirm notes that the name's view has all that two relays knew at some time. For a pouch, that is when it was made.
func (d *Directory) Confirm(name string, at time.Time) {
	if c := d.Usable(name); c != nil && at.After(d.Confirmed(c)) {
		record.Put(d.env.Store, record.Key(rows.ConfirmedTable, name), &rows.Confirmation{Key: c.KeyID(), At: wire.DateOf(at)})
	}
}

// Confirmed is the latest such time, or the start of 1970 if the card has had none.
func (d *Directory) Confirmed(c *card.Card) time.Time {
	var last rows.Confirmation
	record.Get(d.env.Store, record.Key(rows.ConfirmedTable, c.Name), &last)
	return last.Of(c.KeyID()).Time()
}

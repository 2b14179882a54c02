package cards

import (
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/roster"
)

// A store that is new, or that was found emptied or rewound, may lack a revocation that its cell has
// confirmed. So it takes no sender's mail and delivers none, and no desk goes by its word, until enough
// other relays have offered it their records. witnesses.go says who is enough; no timeout ends the wait.
//
// A relay that restarts with its store has all that it ever confirmed, and waits for nobody.
type filling struct {
	complete bool
	slots    bool      // see slots.go
	loss     time.Time // the last that the store was found to have had, or zero
}

func (f *filling) Code(c *wire.Coder) { c.Flags(&f.complete, &f.slots); c.Time(&f.loss) }

var fillingKey = []byte{node.FillingTable}

func (d *Directory) loadFilling() {
	d.witnesses.offers = make(map[roster.Key]wire.RecordsOffered)
	if !record.Get(d.node.Store, fillingKey, &d.filling) {
		d.filling.complete = d.table.names > 0 // the first release wrote no such row
		record.Put(d.node.Store, fillingKey, &d.filling)
	}
	d.stock, d.suppliers.offers = storedStock(d.node.Store), make(map[roster.Key]*wire.FirstCardsOffered)
	if d.node.Store.Get(stockKey) == nil {
		record.Put(d.node.Store, stockKey, &d.stock)
	}
}

// MergeFilling is called once two stores' records have been merged. The result is complete if either store
// was. If a third store is still missing, the relay finds that out as it starts.
func MergeFilling(into, from host.Store) {
	merged := storedStock(into)
	if !merged.stocked {
		merged = storedStock(from)
	}
	var theirs filling
	if record.Get(from, fillingKey, &theirs) && (theirs.complete || into.Get(fillingKey) == nil) {
		record.Put(into, fillingKey, &theirs)
		record.Put(into, stockKey, &merged)
	}
}

// Complete reports whether the relay has copied the ends that it was not there for.
func (d *Directory) Complete() bool { return d.filling.complete }

// CompleteOnDisk reports whether the relay would need no witness after a power cut.
func (d *Directory) CompleteOnDisk() bool { return d.Complete() && d.unsyncedFillings == 0 }

// HasLostAStore reports whether the relay has ever found its store emptied or rewound.
func (d *Directory) HasLostAStore() bool { return !d.filling.loss.IsZero() }

// UnheardCells lists the other cells of which no two relays have offered their records since this one started.
func (d *Directory) UnheardCells() (cells []int) {
	for cell, heard := range d.witnesses.bySeat(d.node.Roster()) {
		if cell != d.node.Cell() && heard.offered < 2 {
			cells = append(cells, cell)
		}
	}
	return cells
}

// TakeOffered hears that a relay or a desk has offered all its records.
func (d *Directory) TakeOffered(from *mesh.Contact, f *wire.RecordsOffered) {
	switch key := from.Link().Peer(); {
	case from.MayHandIn():
		offer, earlier := *f, d.witnesses.offers[key]
		offer.Complete, offer.HasSlots = offer.Complete || earlier.Complete, offer.HasSlots || earlier.HasSlots
		d.witnesses.offers[key] = offer
		d.noteOffered(key)
	case from.Role() == mesh.Operator && f.Complete:
		d.witnesses.desk = d.witnesses.desk || !d.Complete()
		d.suppliers.desk = d.suppliers.desk || !d.StockedOnDisk()
	}
	d.ReviewFilling(d.filling.loss)
}

// ReviewFilling decides again whether the records are complete. It is called after an offer, after a new
// roster, and when the store turns out to have been lost, at lostSince.
func (d *Directory) ReviewFilling(lostSince time.Time) {
	next := d.filling
	if !lostSince.IsZero() && !lostSince.Equal(next.loss) {
		next = filling{loss: lostSince}
	}
	defer d.reviewStock()
	if !next.complete && d.node.Seated() {
		next.complete = d.witnesses.suffice(d.node.Roster(), d.node.Cell(), !next.loss.IsZero())
		next.slots = next.complete && d.witnesses.leftOutNoSlot()
	}
	if next.complete && !next.slots {
		next.slots = d.witnesses.broughtEverySlot(d.node.Roster(), d.node.Key)
	}
	if next == d.filling {
		return
	}
	changed, lost := next.complete != d.filling.complete, next.loss != d.filling.loss
	showedSlots := d.ShowsSlots()
	d.filling = next
	if lost {
		d.setStock(stock{})
	}
	record.Put(d.node.Store, fillingKey, &d.filling)
	d.unsyncedFillings++
	d.node.Store.Sync(func() { d.unsyncedFillings-- })
	if changed {
		d.observer.FillingChanged()
	}
	if showedSlots != d.ShowsSlots() {
		d.observer.SlotsChanged()
	}
}

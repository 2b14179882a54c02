package cards

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/roster"
)

// A relay needs no first card in order to deliver, since a device shows its own. It needs them all before it
// may say that a name has none, to a sender or to a desk. It is stocked once it has every one that its cell keeps.
//
// A new store gets there by the rule of witnesses.go, with one difference: another cell has only a part of the
// cards. So other cells count only when so few are unheard that one of each name's keepers must have been heard.
// The same count decides when a relay has taken up its part of what retired cells kept.
type stock struct {
	stocked bool
	own     string   // the cell in which it sat
	cells   []string // that the network had when the relay last lacked nothing; nil if it then had every card
}

func (s *stock) Code(c *wire.Coder) { c.Flags(&s.stocked); c.Name(&s.own); wire.CellNames(c, &s.cells) }

var stockKey = []byte{node.FillingTable, 's'}

// storedStock allows for releases before 3.0.0, in which a complete store had every card.
func storedStock(store host.Store) (s stock) {
	var f filling
	if !record.Get(store, stockKey, &s) && record.Get(store, fillingKey, &f) {
		s.stocked = f.complete
	}
	return s
}

func without(names, others []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(others, name) })
}

// suppliers are those that have offered this relay their first cards, since it started and since its part last grew.
type suppliers struct {
	offers  map[roster.Key]*wire.FirstCardsOffered
	desk    bool
	mate    bool     // a cellmate has, so the relay has what was enrolled while it was down
	retired []string // the cells of its stock that have left the roster
}

// HasOwnNames reports whether the relay lacks no record of a name that lives in its cell. A name can have
// moved here unseen only if all of its keepers were retired.
func (d *Directory) HasOwnNames() bool {
	return d.Complete() && d.stock.stocked && d.suppliers.mate && len(d.suppliers.retired) < roster.KeepingCells
}

// StockedOnDisk reports whether the relay would need no removed relay's first cards after a power cut.
func (d *Directory) StockedOnDisk() bool {
	return d.stock.stocked && len(d.suppliers.retired) == 0 && d.unsyncedStocks == 0
}

// Offered is what the relay says of its first cards, once it has offered them to a peer.
func (d *Directory) Offered() *wire.FirstCardsOffered {
	word := wire.RecordsOffered{Complete: d.stock.stocked, Lost: !d.stock.stocked && d.HasLostAStore()}
	return &wire.FirstCardsOffered{RecordsOffered: word, Version: d.node.Version(), Retired: d.suppliers.retired}
}

// TakeFirstCardsOffered hears that from another relay, after the cards themselves.
func (d *Directory) TakeFirstCardsOffered(from *mesh.Contact, f *wire.FirstCardsOffered) {
	d.mesh.Enqueue(from, 64*len(f.Retired), func(done func()) {
		if key := from.Link().Peer(); from.MayHandIn() && f.Version == d.node.Version() {
			d.suppliers.offers[key] = f
			d.suppliers.mate = d.suppliers.mate || (from.Role() == mesh.SeatedRelay && d.sharesCellWith(key))
			d.reviewStock()
		}
		done()
	})
}

func (d *Directory) reviewStock() {
	seated := d.placed.cells
	if d.node.Seated() && d.stock.own != "" && d.stock.own != d.node.CellName() && len(seated) > roster.KeepingCells {
		d.setStock(stock{})
	}
	if !d.node.Seated() || !d.lacksNoFirstCard() {
		return
	}
	next := stock{stocked: true, own: d.node.CellName()}
	if len(seated) > roster.KeepingCells {
		next.cells = seated
	}
	if next.own != d.stock.own || !slices.Equal(next.cells, d.stock.cells) {
		d.setStock(next)
	}
}

func (d *Directory) setStock(next stock) {
	d.stock, d.suppliers.retired = next, nil
	record.Put(d.node.Store, stockKey, &d.stock)
	d.unsyncedStocks++
	d.node.Store.Sync(func() { d.unsyncedStocks-- })
	d.observer.FirstCardsChanged()
}

func (d *Directory) lacksNoFirstCard() bool {
	switch {
	case d.stock.stocked && len(d.suppliers.retired) == 0:
		return true
	case d.suppliers.desk && len(without(d.silentCells(), []string{d.node.CellName()})) == 0:
		return true // a desk's ledger may be stale, so it stands in only for cells that are gone
	case d.stock.stocked:
		others := without(d.unheard(d.stock.cells, vouches), []string{d.node.CellName()})
		return len(others) < roster.KeepingCells || d.heardAKeeperOfEach(d.placed.cells)
	}
	return d.suppliedBy(d.placed.cells) || (!d.HasLostAStore() && d.suppliedBy(cellsBefore(d.node.Roster(), d.node.Cell())))
}

// heardAKeeperOfEach reports whether each name has a keeper among some cells that has vouched.
func (d *Directory) heardAKeeperOfEach(cells []string) bool {
	return len(d.unheard(cells, vouches)) < min(len(cells), roster.KeepingCells)
}

// vouches reports whether a supplier had all that its cell kept when the network had these cells.
func vouches(f *wire.FirstCardsOffered, cells []string) bool {
	return f.Complete && len(without(f.Retired, cells)) == 0
}

// suppliedBy reports whether a new store has been offered all that some cells kept between them.
func (d *Directory) suppliedBy(cells []string) bool {
	eachHasAll := max(len(cells), len(d.placed.cells)) <= roster.KeepingCells
	othersCount := eachHasAll || d.heardAKeeperOfEach(d.placed.cells) || (d.heardAKeeperOfEach(cells) && d.heardOfLaterNames())
	w := witnesses{offers: make(map[roster.Key]wire.RecordsOffered)}
	for key, f := range d.suppliers.offers {
		behind := len(f.Retired) > 0
		counts := othersCount || (d.sharesCellWith(key) && !behind)
		w.offers[key] = wire.RecordsOffered{Complete: counts && vouches(f, cells), Lost: f.Lost || behind}
	}
	return w.suffice(d.node.Roster(), d.node.Cell(), d.HasLostAStore())
}

// heardOfLaterNames reports whether the names that were enrolled since this relay's cell came have been offered too.
// Any three cells may have been given such a card, so all but two must have told what they were given. A store can
// tell that only if it vouches, or has been in its seat from the start. One that came later says nothing by its silence.
// If all relays have offered, there is nothing to wait for.
func (d *Directory) heardOfLaterNames() bool {
	r, w := d.node.Roster(), witnesses{offers: make(map[roster.Key]wire.RecordsOffered)}
	for key, f := range d.suppliers.offers {
		w.offers[key] = f.RecordsOffered
	}
	departures, since := w.byDeparture(r), startOf(r, d.node.Cell())
	untold, allHeard := make(map[string]bool), true
	note := func(cell string, told, heard bool) {
		if !told {
			untold[cell], allHeard = true, allHeard && heard
		}
	}
	for _, left := range departures {
		if left.Awaited && left.At.After(since) {
			note(left.Cell, left.vouched >= 2, left.offered == left.relays)
		}
	}
	for i, seated := range w.bySeat(r) {
		cell := r.Cells[i]
		if seated.vouched >= 2 {
			delete(untold, cell.Name)
			continue
		}
		if i == d.node.Cell() {
			seated.relays--
		}
		note(cell.Name, seated.sound >= 2 && cameTogether(r, cell, departures), seated.offered == seated.relays)
	}
	return len(untold) < roster.KeepingCells || allHeard
}

// cameTogether reports whether the roster shows that none of a cell's relays is younger than the others.
// It does not name a replacement, and in time it forgets the burn.
func cameTogether(r *roster.Roster, cell roster.Cell, departures []departure) bool {
	for _, left := range slices.Backward(departures) {
		if left.Cell == cell.Name && !left.At.Before(cell.Added) {
			return left.relays == len(cell.Relays)
		}
	}
	return cell.Added.Equal(r.Issued) || listsAllSince(r, departures, cell.Added)
}

// silentCells lists the seated cells of which no two relays have made any offer.
func (d *Directory) silentCells() []string {
	return d.unheard(d.placed.cells, func(*wire.FirstCardsOffered, []string) bool { return true })
}

// unheard lists those of some cells of which no two relays have made an offer that counts. Removed relays speak only for a cell that is retired.
func (d *Directory) unheard(cells []string, counts func(*wire.FirstCardsOffered, []string) bool) []string {
	r, vouched := d.node.Roster(), make(map[string]int)
	count := func(cell string, relay roster.Key) {
		if f := d.suppliers.offers[relay]; f != nil && counts(f, cells) {
			vouched[cell]++
		}
	}
	left := make(map[string]uint64)
	for _, old := range r.Removed {
		if left[old.Cell] != old.Version {
			left[old.Cell], vouched[old.Cell] = old.Version, 0
		}
		count(old.Cell, old.Key)
	}
	for _, cell := range r.Cells {
		vouched[cell.Name] = 0
		for _, relay := range cell.Relays {
			count(cell.Name, relay.Key)
		}
	}
	return slices.DeleteFunc(slices.Clone(cells), func(cell string) bool { return vouched[cell] >= 2 })
}

// startOf is when a cell was added, or was last replaced.
func startOf(r *roster.Roster, own int) time.Time {
	since := r.Cells[own].Added
	for _, old := range r.Removed {
		if old.Cell == r.Cells[own].Name && old.Awaited && old.At.After(since) {
			since = old.At
		}
	}
	return since
}

// cellsBefore lists the cells that the network had until a cell's start. Those that came
// with it or later may not be able to vouch before it does.
func cellsBefore(r *roster.Roster, own int) (cells []string) {
	since := startOf(r, own)
	before := func(t time.Time) bool { return t.IsZero() || t.Before(since) }
	for _, cell := range r.Cells {
		if before(cell.Added) {
			cells = append(cells, cell.Name)
		}
	}
	for _, old := range r.Removed {
		seated := slices.ContainsFunc(r.Cells, func(cell roster.Cell) bool { return cell.Name == old.Cell })
		if !seated && !before(old.At) && !slices.Contains(cells, old.Cell) {
			cells = append(cells, old.Cell)
		}
	}
	return cells
}

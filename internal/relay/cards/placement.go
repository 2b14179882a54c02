package cards

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/roster"
)

// A placement lists the stored first cards by the cells that should have them. The lists only grow, so a peer
// need be offered only their ends. They are made anew when the cells or the enrollers change.
type placement struct {
	edition uint64   // counts those times
	cells   []string // as in the roster
	own     int      // this relay's place among them, or -1
	all     []Listed
	byCell  [][]Listed // nil while every cell keeps every card
	kept    int        // the names of which this relay's cell is a keeper
}

// A Listed is a stored record, as it is offered to a peer.
type Listed struct {
	ID   wire.Digest
	Data string
}

func cellNames(r *roster.Roster) (names []string) {
	for _, cell := range r.Cells {
		names = append(names, cell.Name)
	}
	return names
}

// ownCell does not ask the node, which takes its seat only after the records are loaded.
func (d *Directory) ownCell() int {
	if cell, _, seated := d.node.Roster().Find(d.node.Key); seated {
		return cell
	}
	return -1
}

// Keeps reports whether this relay's cell is one of those that keep a name's first card.
func (d *Directory) Keeps(name string) bool {
	return slices.Contains(d.node.Roster().Keepers(name), d.placed.own)
}

func (d *Directory) followCells() {
	before, now := d.placed.cells, cellNames(d.node.Roster())
	d.suppliers.retired = without(d.stock.cells, now)
	if slices.Equal(before, now) && d.placed.own == d.ownCell() {
		return
	}
	if len(before) > roster.KeepingCells && len(without(before, now)) > 0 {
		clear(d.suppliers.offers) // this relay's part has grown
		d.suppliers.desk = false
	}
	d.placeAll()
}

func (d *Directory) placeAll() {
	d.placed = placement{edition: d.placed.edition + 1, cells: cellNames(d.node.Roster()), own: d.ownCell()}
	if len(d.placed.cells) > roster.KeepingCells {
		d.placed.byCell = make([][]Listed, len(d.placed.cells))
	}
	d.carry.forget()
	leads := func(p packedRecord) bool { return d.table.rows(card.NameIn(p.data))[0] == p }
	for p := range d.table.firsts.All {
		d.place(p, leads(p), true)
	}
	for p := range d.table.ends.All {
		d.place(p, leads(p), false)
	}
}

func (d *Directory) place(p packedRecord, newName, plain bool) {
	keepers := d.node.Roster().Keepers(card.NameIn(p.data))
	if newName && slices.Contains(keepers, d.placed.own) {
		d.placed.kept++
	}
	if !plain || !d.table.provable(p.enroller) {
		return
	}
	item := Listed{p.id(), p.data}
	d.placed.all = append(d.placed.all, item)
	for i := 0; i < len(keepers) && d.placed.byCell != nil; i++ {
		d.placed.byCell[keepers[i]] = append(d.placed.byCell[keepers[i]], item)
	}
}

// sitsOrSatIn names a relay's cell, or is empty.
func (d *Directory) sitsOrSatIn(key roster.Key) string {
	if cell, _, seated := d.node.Roster().Find(key); seated {
		return d.node.Roster().Cells[cell].Name
	}
	if old := d.node.Removed(key); old != nil {
		return old.Cell
	}
	return ""
}

func (d *Directory) sharesCellWith(key roster.Key) bool {
	own := d.sitsOrSatIn(d.node.Key)
	return own != "" && own == d.sitsOrSatIn(key)
}

// FirstCardsFor lists the first cards that a peer should have. Until the edition changes, the list only grows.
//
// A cell keeps for good each card that it has had, since it cannot tell when all of that card's new keepers have it.
// So a relay of the same cell gets them all.
func (d *Directory) FirstCardsFor(p *mesh.Peer) (list []Listed, edition uint64) {
	if d.placed.byCell == nil || d.sharesCellWith(p.Key()) {
		return d.placed.all, d.placed.edition
	}
	return d.placed.byCell[p.Cell()], d.placed.edition
}

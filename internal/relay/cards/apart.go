package cards

import "tideline.example/driftwood/roster"

// A cell that is cut off cannot hear of a new device. So a relay that reaches no other cell says that it is apart, and its word
// on a person's devices then makes no mail saved. A desk that cannot reach a cell gives it wire.ApartWithin to find that out.

// touch is what the relay knows of its links to other cells.
type touch struct {
	has, lost bool                // both are false until the first links have opened
	rounds    int                 // of housekeeping, since it has had links again
	offered   map[roster.Key]bool // the relays that have offered their records since they were lost
}

// roundsToCatchUp is for peers that offer no records when their links open, and only gossip.
const roundsToCatchUp = 3

// IsApart reports whether the relay may lack a card that the other cells have had for some time.
func (d *Directory) IsApart() bool {
	if t := &d.touch; !t.has && !t.lost {
		t.has = d.reachesAnotherCell()
	}
	return !d.touch.has
}

// twoOfAnotherCell also holds in a network of one cell.
func (d *Directory) twoOfAnotherCell(counts func(cell, seat int) bool) bool {
	cells := len(d.node.Roster().Cells)
	for cell := range cells {
		found := 0
		for seat := 0; seat < 3 && cell != d.node.Cell(); seat++ {
			if counts(cell, seat) {
				found++
			}
		}
		if found >= 2 {
			return true
		}
	}
	return cells == 1
}

func (d *Directory) reachesAnotherCell() bool {
	return d.twoOfAnotherCell(func(cell, seat int) bool {
		isDown, _ := d.mesh.IsDown(cell) // a link to a peer that seems only slow stays open for minutes
		p := d.mesh.Cell(cell)[seat]
		return !isDown && p != nil && p.Open() && d.mesh.IsCalledBy(p) // new cards come only over the links that others dial
	})
}

// reviewTouch follows the mesh's housekeeping.
func (d *Directory) reviewTouch() {
	if t := &d.touch; !d.reachesAnotherCell() {
		*t = touch{lost: true, offered: make(map[roster.Key]bool)}
	} else if t.rounds++; !t.lost || t.rounds >= roundsToCatchUp {
		*t = touch{has: true}
	}
}

// noteOffered follows another relay's records.
func (d *Directory) noteOffered(by roster.Key) {
	if t := &d.touch; t.lost {
		t.offered[by] = true
		if d.twoOfAnotherCell(func(cell, seat int) bool { return t.offered[d.node.Roster().Cells[cell].Relays[seat].Key] }) {
			*t = touch{has: true}
		}
	}
}

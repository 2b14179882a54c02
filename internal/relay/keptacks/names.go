package keptacks

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
)

// Acks are stored under their recipient's name too, so that they can follow the mailbox.

// homes is the cell of every name that has had kept acks, or -1 until that is needed.
type homes struct {
	cells map[string]int
	under uint64 // the roster version
}

// Prefix starts the keys of a name's rows in a table.
func Prefix(table byte, name string) []byte { return append([]byte{table, byte(len(name))}, name...) }

// NoteName follows a row under a name.
func (b *Book) NoteName(name string) {
	if _, known := b.homes.cells[name]; !known {
		b.homes.cells[name] = -1
	}
}

// LoadNames reads one row for each name.
func (b *Book) LoadNames() {
	for _, table := range []byte{node.ClaimAckTable, node.NamedAckTable} {
		for from := []byte{table}; from != nil; {
			start := from
			from = nil
			b.node.Store.Scan([]byte{table}, start, func(key, _ []byte) bool {
				name := string(key[2 : 2+key[1]])
				b.NoteName(name)
				from = append(Prefix(table, name), slices.Repeat([]byte{0xff}, max(len(wire.ClaimID{}), len(wire.SegmentID{}))+1)...)
				return false
			})
		}
	}
}

// NamesIn lists the names that have kept acks and are at home in a cell.
func (b *Book) NamesIn(cell int) (names []string) {
	stale := b.homes.under != b.node.Version()
	b.homes.under = b.node.Version()
	for name, home := range b.homes.cells {
		if stale || home < 0 {
			home = b.node.Roster().Home(name)
			b.homes.cells[name] = home
		}
		if home == cell {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

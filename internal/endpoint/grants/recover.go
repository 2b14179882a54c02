package grants

import (
	"encoding/binary"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/keytree"
	"tideline.example/driftwood/internal/protocol/record"
)

// Recover gives a store the keys that it has lost, from a copy of its tables that may be older or newer. It takes
// no key that the store can derive, since a key that is stored in two ways would be erased in only one.
func Recover(store, spare host.Store) {
	t := &Trees{store: store}
	// The seed comes last. One that was renewed has roots for the older trees too, which give other keys.
	for _, table := range []byte{rows.TreeTable, rows.SkippedKeyTable, rows.SeedTable} {
		for key, row := range record.Values[spanRow](spare, []byte{table}, nil) {
			if store.Get(key) == nil && !t.derives(key, row.keys.Last()) {
				record.Put(store, key, row)
			}
		}
	}
	if key := []byte{rows.CalendarTable}; store.Get(key) == nil && spare.Get(key) != nil {
		store.Put(key, spare.Get(key))
	}
}

// derives reports whether the store has a leaf of the seed or the tree that a row's key names.
func (t *Trees) derives(key []byte, leaf keytree.Leaf) bool {
	filed := func(prefix []byte, leaf keytree.Leaf) bool {
		_, found := t.cutFiled(prefix, leaf)
		return found
	}
	seed := []byte{rows.SeedTable}
	if key[0] == rows.SeedTable {
		return filed(seed, leaf)
	}
	name := treeName(binary.BigEndian.Uint64(key[1:]))
	unused := t.store.Get(name.key(rows.TreeTable))
	if unused == nil {
		return filed(seed, keytree.Leaf{Low: uint64(name)})
	}
	_, found := t.cutRow(name.key(rows.TreeTable), unused, leaf)
	return found || filed(name.key(rows.SkippedKeyTable), leaf)
}

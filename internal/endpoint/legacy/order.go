package legacy

import (
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Converted letters are taken by their dates. Each names the place before it, so one store's mail keeps its order. But a
// sender that was restored or replaced wrote two chains, and nothing shows whose clock was right.

// A chainRow is how far a name's converted letters have been taken.
type chainRow struct {
	forked    bool // one has been taken that did not follow the one before
	last      wire.ID
	lastPlace wire.ID
}

func (v *chainRow) Code(c *wire.Coder) {
	c.Flags(new(bool), &v.forked) // the first is of releases 3.0.0 and 4.0.0
	c.Fixed(v.last[:])
	c.Fixed(v.lastPlace[:])
}

// noteOrder follows a converted letter that is new, and reports whether it may have been written before one that was taken earlier.
func (r *Reader) noteOrder(l *wire.Letter, o *opened) (unknown bool) {
	var chain chainRow
	key := record.Key(chainTable, l.From)
	before, _ := o.before()
	if record.Get(r.env.Store, key, &chain) && chain.last != (wire.ID{}) && before.ID() != chain.lastPlace {
		chain.forked = true
	}
	chain.last, chain.lastPlace = l.ID, o.place.ID()
	record.Put(r.env.Store, key, &chain)
	return chain.forked
}

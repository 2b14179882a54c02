package rollcall

import (
	"maps"
	"slices"
	"strings"

	"tideline.example/driftwood/internal/protocol/wire"
)

// listed is what paging needs of a row, so that a page of a large table reads only its own.
type listed struct {
	name      string
	state     State
	shown     State         // of the person, if this is her first row and the call has its folds
	doubt     Doubt         // as in a standing
	key       wire.EndedKey // of its device; not in a mirror
	further   bool
	alarmedMs int64
	change    uint64 // the number of its last; in a mirror, the epoch of that
}

func (l listed) compare(name string) int { return strings.Compare(l.name, name) }

// A listing has a table's rows in order of name. New ones come one by one, and are merged in together when it is next read.
type listing struct {
	sorted []listed
	added  map[string]listed
}

func (l *listing) put(row listed) {
	if at, found := slices.BinarySearchFunc(l.sorted, row.name, listed.compare); found {
		l.sorted[at] = row
		return
	}
	if l.added == nil {
		l.added = make(map[string]listed)
	}
	l.added[row.name] = row
}

func (l *listing) find(name string) (row listed, found bool) {
	if at, found := slices.BinarySearchFunc(l.sorted, name, listed.compare); found {
		return l.sorted[at], true
	}
	row, found = l.added[name]
	return row, found
}

func (l *listing) size() int { return len(l.sorted) + len(l.added) }

func (l *listing) all() []listed {
	if len(l.added) == 0 {
		return l.sorted
	}
	added := slices.SortedFunc(maps.Values(l.added), func(a, b listed) int { return a.compare(b.name) })
	end := len(l.sorted) // of the old rows that have yet to move
	l.sorted, l.added = append(l.sorted, added...), nil
	for i, row := range slices.Backward(added) {
		at, _ := slices.BinarySearchFunc(l.sorted[:end], row.name, listed.compare)
		copy(l.sorted[at+i+1:], l.sorted[at:end])
		l.sorted[at+i], end = row, at
	}
	return l.sorted
}

func (p *peer) listed() listed {
	row := listed{name: p.name, state: p.state, shown: p.state, key: wire.EndedKey(p.key[:]), further: p.address != "", alarmedMs: p.alarmedMs, change: p.change}
	if !p.revoked {
		row.doubt = p.doubtForOthers()
	}
	return row
}

// listingOf reads a call's rows when they are first needed.
func (s *Set) listingOf(c *call) *listing {
	if c.listing == nil {
		c.listing = new(listing)
		for p := range s.peers(c, "") {
			c.listing.sorted = append(c.listing.sorted, p.listed())
		}
	}
	return c.listing
}

func (s *Set) listing(c *call) []listed { return s.listingOf(c).all() }

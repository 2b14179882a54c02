package replicate

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/roster"
)

// A lineup is the relays that sat in this one's cell when that was last whole. A roster does not say which
// seat a removed relay had, so only this shows that several burns in a row were all of one seat.
type lineup struct {
	version uint64
	relays  [3]roster.Key
}

func (l *lineup) Code(c *wire.Coder) {
	c.Uint(&l.version)
	for i := range l.relays {
		c.Fixed(l.relays[i][:])
	}
}

// followLineup is for a cell that is whole. If two of its relays have stayed since it last was, each saved
// message was on one of those, and so every removal in between is mended. It reports whether that is news.
func (r *Replicator) followLineup() (news bool) {
	now := lineup{version: r.node.Version()}
	if r.wholeAt == now.version {
		return false
	}
	r.wholeAt = now.version
	var before lineup
	row := []byte{node.MendedTable}
	record.Get(r.node.Store, row, &before)
	stayed := 0
	for seat, relay := range r.node.Roster().Cells[r.node.Cell()].Relays {
		now.relays[seat] = relay.Key
		if slices.Contains(before.relays[:], relay.Key) {
			stayed++
		}
	}
	record.Put(r.node.Store, row, &now)
	// After a change of root, a relay may have left under a thief's roster and come back.
	if stayed < 2 || before.version/roster.Window != now.version/roster.Window {
		return false
	}
	for _, old := range r.node.Roster().Removed {
		if old.Cell == r.node.CellName() && old.Version > before.version && !r.isMended(removalOf(old)) {
			r.noteMended(removalOf(old))
			news = true
		}
	}
	return news
}

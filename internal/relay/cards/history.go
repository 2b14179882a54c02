package cards

import (
	"fmt"

	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/roster"
)

// A relay keeps each roster that first listed an enroller. By those, a relay that is seated years
// later can check what a disowned enroller once signed.

func (d *Directory) loadHistory() (failure error) {
	record.Each(d.node.Store, node.RosterTable, func(_, value []byte) {
		if b, err := roster.Parse(value); err != nil {
			failure = fmt.Errorf("reading a past roster: %w", err)
		} else {
			d.history.Add(b)
		}
	})
	d.remember(d.node.Keeper.Bundle())
	d.followEnrollers()
	return failure
}

func (d *Directory) remember(b *roster.Bundle) bool {
	isNew := d.history.Add(b)
	if isNew {
		sum := b.Sum()
		d.node.Store.Put(append(record.Numbered([]byte{node.RosterTable}, b.Roster.Version), sum[:8]...), b.Bytes())
	}
	return isNew
}

func (d *Directory) followEnrollers() {
	current := d.node.Roster()
	d.wide, d.disputed, d.past = d.history.Widen(current), d.history.Disputed(), nil
	for _, b := range d.history.Past(current) {
		d.past = append(d.past, b.Bytes())
	}
	d.table.follow(current, d.wide)
}

// FollowRoster judges the names under a new roster, and reports whether its enrollers differ from
// the last one's.
func (d *Directory) FollowRoster() bool {
	d.followCells()
	d.repeatAllWants()
	if d.table.roster.SameEnrollers(d.node.Roster()) {
		return false
	}
	d.remember(d.node.Keeper.Bundle())
	d.followEnrollers()
	if len(d.disputed) > 0 {
		d.table = newTable()
		d.table.follow(d.node.Roster(), d.wide)
		_ = d.loadRecords() // every row has been parsed before
	}
	d.placeAll()
	return true
}

// PastRosters are those that a peer needs in order to check this relay's void records.
func (d *Directory) PastRosters() [][]byte { return d.past }

func bringsVoid(c *mesh.Contact) bool { return c.MayHandIn() || c.Role() == mesh.Operator }

// TakePastRoster checks one off the loop, before whatever its link sends next.
func (d *Directory) TakePastRoster(from *mesh.Contact, f *wire.PastRoster) {
	if !bringsVoid(from) {
		return
	}
	d.mesh.Enqueue(from, len(f.Data), func(done func()) {
		held := d.node.Keeper.Bundle()
		var past *roster.Bundle
		var err error
		d.node.Host.Background(func() { past, err = holder.ParsePast(f.Data, held) }, func() {
			if err == nil && d.remember(past) {
				d.followEnrollers()
				d.placeAll()
				d.observer.EnrollersChanged()
			}
			done()
		})
	})
}

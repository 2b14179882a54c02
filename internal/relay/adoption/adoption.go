// Package adoption records when each of a cell's devices first held each roster that removed a
// relay. That is an operator's evidence after a burn, so a replacement, or a mailbox's new cell, learns it from the others.
package adoption

import (
	"cmp"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/roster"
)

// A Register is the adoptions that one relay knows of.
type Register struct {
	node *node.Node
	mesh *mesh.Mesh

	sent  map[roster.Key]*mesh.Contact // the link on which each peer was last sent the register
	heard map[topic]claim              // what one relay has said, until a second does
}

// A topic is a device, as one cell knows it.
type topic struct {
	node.Device
	cell string
}

type claim struct {
	from      roster.Key
	adoptions []wire.Adoption
}

// mostClaims bounds what a liar can make this relay hold.
const mostClaims = 1 << 15

// New returns the register in a node's store.
func New(n *node.Node, links *mesh.Mesh) *Register {
	return &Register{node: n, mesh: links, sent: make(map[roster.Key]*mesh.Contact), heard: make(map[topic]claim)}
}

// Of returns what is known of a device.
func (r *Register) Of(d node.Device) wire.Adopted {
	adopted := wire.Adopted{Name: d.Name}
	record.Get(r.node.Store, d.Row(node.AdoptionTable), &adopted)
	return adopted
}

// Saw notes that a connected device holds a roster.
func (r *Register) Saw(d node.Device, version uint64) {
	// Only a roster that this relay has yet to get, or one that lists removed relays, is of interest.
	if r.node.Owns(d.Name) && (version > r.node.Version() || version > 0 && len(r.node.Roster().Removed) > 0) {
		r.add(d, wire.Adoption{Version: version, By: r.node.Host.Clock().Wall.Truncate(time.Second)})
	}
}

func (r *Register) add(d node.Device, more ...wire.Adoption) {
	adopted := r.Of(d)
	news := slices.DeleteFunc(more, func(a wire.Adoption) bool {
		by, held := HeldBy(adopted.Adoptions, a.Version)
		return held && !by.After(a.By)
	})
	if len(news) > 0 {
		adopted.Adoptions = r.prune(append(adopted.Adoptions, news...))
		record.Put(r.node.Store, d.Row(node.AdoptionTable), &adopted)
	}
}

// HeldBy is the earliest time at which a device was seen with this version or a newer one.
func HeldBy(adoptions []wire.Adoption, version uint64) (by time.Time, held bool) {
	for _, a := range adoptions {
		if a.Version >= version && (!held || a.By.Before(by)) {
			by, held = a.By, true
		}
	}
	return by, held
}

// prune keeps the newest adoption, those that may yet matter, and the first after each removal.
func (r *Register) prune(all []wire.Adoption) (kept []wire.Adoption) {
	slices.SortFunc(all, func(a, b wire.Adoption) int { return cmp.Or(cmp.Compare(a.Version, b.Version), b.By.Compare(a.By)) })
	var before uint64
	for i, a := range all {
		if by, held := HeldBy(all[i+1:], a.Version); held && !by.After(a.By) {
			continue
		}
		isFirstAfter := func(old roster.Removed) bool { return before < old.Version && old.Version <= a.Version }
		if i == len(all)-1 || a.Version > r.node.Version() || slices.ContainsFunc(r.node.Roster().Removed, isFirstAfter) {
			kept, before = append(kept, a), a.Version
		}
	}
	return kept[max(len(kept)-wire.MaxAdoptions, 0):]
}

// Share sends each heir its part of the register, once on each link.
func (r *Register) Share() {
	own := r.cellOf(r.node.Key)
	for _, p := range r.mesh.Peers() {
		if p.Version() != r.node.Version() || r.sent[p.Key()] == p.Contact() {
			continue
		}
		if cell := &r.node.Roster().Cells[p.Cell()]; r.isHeir(cell, own) {
			r.sent[p.Key()] = p.Contact()
			r.sendAfter(p.Contact(), cell.Name, nil)
		}
	}
}

// isHeir reports whether a cell's relays may have got mailboxes from those of another, or the same, since a listed removal.
func (r *Register) isHeir(cell *roster.Cell, from string) bool {
	return from != "" && slices.ContainsFunc(r.node.Roster().Removed, func(old roster.Removed) bool {
		if cell.Name == from {
			return old.Cell == from
		}
		return !cell.Added.Before(old.At) || old.Cell == from && r.cellNamed(from) == nil
	})
}

// cellNamed is nil for a cell that has been retired.
func (r *Register) cellNamed(name string) *roster.Cell {
	cells := r.node.Roster().Cells
	if i := slices.IndexFunc(cells, func(c roster.Cell) bool { return c.Name == name }); i >= 0 {
		return &cells[i]
	}
	return nil
}

// mayHaveKept reports whether a cell is the home of one of this relay's names, or can have been. No other has a say on it.
func (r *Register) mayHaveKept(cell, name string) bool {
	current, former := r.node.Roster(), r.cellNamed(cell)
	if former == nil {
		rivals := roster.Roster{Cells: []roster.Cell{{Name: cell}, {Name: r.node.CellName()}}}
		return rivals.Home(name) == 0
	}
	for _, i := range current.CellsInLine(name) {
		if ahead := &current.Cells[i]; !ahead.Added.After(former.Added) {
			return ahead == former
		}
	}
	return false
}

// FollowRoster has the register shared again, since a new cellmate needs two relays' word.
func (r *Register) FollowRoster() {
	clear(r.sent)
	r.Share()
}

func (r *Register) sendAfter(to *mesh.Contact, cell string, from []byte) {
	var page wire.Adoptions
	var next []byte
	read, current := 0, r.node.Roster()
	for key, adopted := range record.Values[wire.Adopted](r.node.Store, []byte{node.AdoptionTable}, from) {
		if read++; read > wire.MaxBatch {
			next = key
			break
		}
		if current.Cells[current.Home(adopted.Name)].Name == cell {
			page.Items, page.Keys = append(page.Items, *adopted), append(page.Keys, node.KeyInRow(key))
		}
	}
	if len(page.Items) > 0 {
		to.Send(&page)
	}
	if next != nil {
		r.node.Host.After(timers.AdoptionPage, func() {
			if !to.Closed() {
				r.sendAfter(to, cell, next)
			}
		})
	}
}

// cellOf is empty for a relay whose word does not count. One that was burned alone has no say,
// since each of several may be a liar.
func (r *Register) cellOf(key roster.Key) string {
	if cell, _, seated := r.node.Roster().Find(key); seated {
		return r.node.Roster().Cells[cell].Name
	}
	if old := r.node.Removed(key); old != nil && old.Awaited {
		return old.Cell
	}
	return ""
}

// Take believes the later time of two relays of one cell. One of them may be a liar, which would hide a
// device that it had kept frozen.
func (r *Register) Take(from *mesh.Contact, f *wire.Adoptions) {
	key := from.Link().Peer()
	cell := r.cellOf(key)
	if !r.node.Seated() || cell == "" {
		return
	}
	r.mesh.Enqueue(from, len(f.Items)*wire.MaxAdoptions, func(done func()) {
		for i, item := range f.Items {
			if r.node.Owns(item.Name) && r.mayHaveKept(cell, item.Name) {
				r.takeClaim(topic{node.Device{Name: item.Name, Key: f.Keys[i]}, cell}, claim{key, item.Adoptions})
			}
		}
		done()
	})
}

func (r *Register) takeClaim(d topic, second claim) {
	first, heard := r.heard[d]
	if !heard || first.from == second.from || r.cellOf(first.from) == "" {
		if heard || len(r.heard) < mostClaims {
			r.heard[d] = second
		}
		return
	}
	delete(r.heard, d)
	var agreed []wire.Adoption
	for _, a := range slices.Concat(first.adoptions, second.adoptions) {
		one, saidOne := HeldBy(first.adoptions, a.Version)
		other, saidOther := HeldBy(second.adoptions, a.Version)
		if saidOne && saidOther {
			agreed = append(agreed, wire.Adoption{Version: a.Version, By: slices.MaxFunc([]time.Time{one, other}, time.Time.Compare)})
		}
	}
	r.add(d.Device, agreed...)
}

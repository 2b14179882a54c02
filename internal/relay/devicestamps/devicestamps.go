// Package devicestamps keeps, by name, the stamps of the devices whose mailboxes a relay owns (rule
// 22). From them a device learns that it was restored or copied, and how far the inbox under its
// name had come. Stamps prove themselves, and go wherever the mailbox goes (handon.go).
package devicestamps

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/stamp"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/cards"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/roster"
)

// A Table is a relay's device stamps. They stay on disk.
type Table struct {
	node    *node.Node
	mesh    *mesh.Mesh
	cards   *cards.Directory
	changed func(name string)

	copied map[string]roster.Key // the names with a key that says that it runs twice
	cells  []string              // of the roster
	homes  []bool                // by cell: some name here is at home there
	told   map[*mesh.Peer]*mesh.Contact

	news    map[string]wire.DeviceStamp // by name: those that the cellmates have yet to be sent
	frames  pace.Ration
	telling host.Alarm
}

// New opens the table. It calls changed when another relay has brought a name's newer stamp.
func New(n *node.Node, links *mesh.Mesh, directory *cards.Directory, changed func(name string)) *Table {
	t := &Table{node: n, mesh: links, cards: directory, changed: changed, copied: make(map[string]roster.Key), news: make(map[string]wire.DeviceStamp)}
	record.Each(n.Store, node.DeviceStampTable, func(name, value []byte) {
		var r row
		record.Read(value, &r)
		for _, e := range r {
			t.noteCopy(string(name), e)
		}
	})
	return t
}

const newsAFrame = 64

// mostKeys is a name's present key, and the two former ones with the highest bounds.
const mostKeys = 3

type row []entry

type entry struct {
	key  roster.Key
	card []byte
	stamp.Kept
}

func (r *row) Code(c *wire.Coder) {
	wire.List(c, (*[]entry)(r), mostKeys, func(e *entry, c *wire.Coder) { c.Fixed(e.key[:]); c.Bytes(&e.card); e.Kept.Code(c) })
}

func (r row) find(key roster.Key) int {
	return slices.IndexFunc(r, func(e entry) bool { return e.key == key })
}

// item shows a stamp with a card that still counts, if there is one. A lost phone never brings its adopted card.
func (t *Table) item(e *entry) wire.DeviceStamp {
	item := wire.DeviceStamp{Card: e.card, Stamp: e.Newest}
	if kept, err := card.Parse(e.card); err == nil && kept.Standing(t.node.Roster()) == card.Void {
		if proof := t.cards.View(kept.Name).Proof(e.key); proof != nil {
			item.Card = proof.Bytes()
		}
	}
	return item
}

func (t *Table) load(name string) (r row) {
	record.Get(t.node.Store, record.Key(node.DeviceStampTable, name), &r)
	return r
}

// isNews reports whether a stamp is newer than the one kept, or comes with the name's present card.
func (t *Table) isNews(c *card.Card, s wire.Stamp) bool {
	if !t.node.Owns(c.Name) {
		return false
	}
	r := t.load(c.Name)
	at := r.find(c.Key)
	return at < 0 || r[at].IsNews(s) || s == r[at].Newest && !bytes.Equal(r[at].card, c.Bytes()) && t.isCurrent(c)
}

func (t *Table) isCurrent(c *card.Card) bool {
	current := t.cards.View(c.Name).Holder
	return current != nil && current.Sig == c.Sig
}

func (t *Table) holds(name string, key roster.Key) bool {
	current := t.cards.View(name).Holder
	return current != nil && current.Key == key
}

// Take keeps the stamp that a device shows, and passes it to the cellmates. A renewal comes with each ack, so
// on a busy relay those go together.
func (t *Table) Take(c *card.Card, s wire.Stamp, renewal bool) {
	if !t.isNews(c, s) || !stamp.Verify(c.Key, s) {
		return
	}
	t.keep(c, s)
	t.news[c.Name] = wire.DeviceStamp{Card: c.Bytes(), Stamp: s}
	switch h := t.node.Host; {
	case !renewal || len(t.news) == newsAFrame || t.frames.Take(h.Now(), timers.BusyStamps, 4):
		t.tellMates()
	case !t.telling.IsSet():
		t.telling.Set(h, h.Now()+timers.BusyStamps, t.tellMates)
	}
}

func (t *Table) tellMates() {
	news := new(wire.DeviceStamps)
	for _, name := range slices.Sorted(maps.Keys(t.news)) {
		news.Items = append(news.Items, t.news[name])
	}
	clear(t.news)
	t.telling.Stop()
	if !t.node.Seated() {
		return // the stamps go to the new owners with all the rest
	}
	for _, p := range t.mesh.Cell(t.node.Cell()) {
		if p != nil {
			p.Send(news)
		}
	}
}

// keep takes a verified card and stamp.
func (t *Table) keep(c *card.Card, s wire.Stamp) {
	r := t.load(c.Name)
	if r.find(c.Key) < 0 {
		r = append(r, entry{key: c.Key})
	}
	e := &r[r.find(c.Key)]
	e.card = c.Bytes()
	e.Take(s)
	t.noteCopy(c.Name, *e)
	worth := func(e entry) uint64 {
		if t.holds(c.Name, e.key) {
			return 1<<64 - 1
		}
		return min(e.Newest.Bound, 1<<63)
	}
	slices.SortStableFunc(r, func(a, b entry) int { return cmp.Compare(worth(b), worth(a)) })
	r = r[:min(len(r), mostKeys)]
	record.Put(t.node.Store, record.Key(node.DeviceStampTable, c.Name), &r)
	t.homes[t.node.Cell()] = true
}

func (t *Table) noteCopy(name string, e entry) {
	switch known, noted := t.copied[name]; {
	case e.Newest.Copied && (!noted || t.holds(name, e.key)):
		t.copied[name] = e.key
		if known != e.key && t.holds(name, e.key) {
			t.node.Log.Warn("a device runs on two machines", "device", name)
		}
	case !e.Newest.Copied && known == e.key:
		delete(t.copied, name)
	}
}

// Show sends a device what its stamp does not account for. One that has shown none yet gets all.
func (t *Table) Show(link host.Link, c *card.Card, shown *wire.Stamp) {
	if !t.node.Owns(c.Name) {
		return
	}
	var own wire.Stamp
	if shown != nil {
		own = *shown
	}
	var former *entry
	for _, e := range t.load(c.Name) {
		if e.key == c.Key {
			for _, kept := range e.Unexplained(own) {
				link.Send(&wire.KeptStamp{Stamp: kept})
			}
		} else if former == nil || e.Newest.Bound > former.Newest.Bound {
			former = &e
		}
	}
	if former != nil && former.Newest.Bound > own.Bound-min(own.Bound, stamp.Headroom) {
		link.Send(&wire.DeviceStamps{Items: []wire.DeviceStamp{t.item(former)}})
	}
}

// Copied reports whether the device that holds a name says that it runs twice.
func (t *Table) Copied(name string) bool {
	key, ok := t.copied[name]
	return ok && t.node.Owns(name) && t.holds(name, key)
}

// Copies counts the names of this cell for which Copied is true.
func (t *Table) Copies() (count int) {
	for name := range t.copied {
		if t.Copied(name) {
			count++
		}
	}
	return count
}

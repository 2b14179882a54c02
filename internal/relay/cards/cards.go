// Package cards keeps the records that enrollers have signed, and asks package holder what they
// mean (rule 23). Every relay has all records of each name that is not plain, so a revocation never waits
// for another cell. A plain name's first card is stored by three cells, and cached by any other that meets it.
// Void records are kept too: desks read them, and saved mail is checked by them.
package cards

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/hashtree"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/roster"
)

// An Observer is the rest of the relay, as the directory sees it.
type Observer interface {
	// CardChanged follows the storing of a record that counts.
	CardChanged(*card.Card)
	// EnrollersChanged follows the storing of a past roster, by which more records can be checked.
	EnrollersChanged()
	// FillingChanged follows a change of what Complete reports.
	FillingChanged()
	// SlotsChanged follows a change of what ShowsSlots reports.
	SlotsChanged()
	// FirstCardsChanged says that there is more to offer to peers.
	FirstCardsChanged()
	// RecordsPublished follows the storing of records that are new to the network, unlike those of a refill.
	RecordsPublished()
}

// A Directory is a relay's records, in memory and in its store.
type Directory struct {
	node     *node.Node
	mesh     *mesh.Mesh
	observer Observer
	table    table
	placed   placement
	wants    wants
	checks   checks

	unreported [][]byte // cached cards that their owners have not been shown

	history  holder.History
	wide     *roster.Roster // the roster with every former enroller
	past     [][]byte       // the rosters that list those
	disputed [][4]byte

	filling          filling
	unsyncedFillings int
	witnesses        witnesses
	carry            carryCheck
	touch            touch

	stock          stock
	unsyncedStocks int
	suppliers      suppliers
}

// Load reads the stored records and rosters.
func Load(n *node.Node, links *mesh.Mesh, observer Observer) (*Directory, error) {
	d := &Directory{node: n, mesh: links, observer: observer, table: newTable(), wants: newWants()}
	if err := d.loadHistory(); err != nil {
		return nil, err
	}
	err := d.loadRecords()
	d.placeAll()
	d.loadFilling()
	return d, err
}

func (d *Directory) loadRecords() error {
	return EachStored(d.node, node.CardTable, func(c *card.Card) {
		if d.genuine(c) && !d.table.has(c.Bytes()) {
			d.table.put(c)
		}
	})
}

// genuine checks a stored record again if two enrollers have had the four bytes that it names.
func (d *Directory) genuine(c *card.Card) bool {
	return !slices.Contains(d.disputed, c.Enroller) || c.Verify(d.wide) == nil
}

// EachStored visits a table of the store whose values are cards.
func EachStored(n *node.Node, table byte, visit func(*card.Card)) (failure error) {
	record.Each(n.Store, table, func(_, value []byte) {
		if c, err := card.Parse(value); err != nil {
			failure = fmt.Errorf("reading a stored card: %w", err)
		} else {
			visit(c)
		}
	})
	return failure
}

// Count is the number of names in the network, as judged from the part that this relay's cell keeps.
func (d *Directory) Count() int {
	return d.placed.kept * max(len(d.placed.cells), roster.KeepingCells) / roster.KeepingCells
}

// Stored is the number of names of which the relay stores records.
func (d *Directory) Stored() int { return d.table.names }

// View is what a name's records mean just now. It must not be changed, or kept.
func (d *Directory) View(name string) *holder.View { return &d.table.open(name).View }

// Knows reports whether the relay has a name's records, and lacks no end that could overrule them.
func (d *Directory) Knows(name string) bool { return d.Complete() && d.View(name).Known() }

// CanAnswer reports whether the relay's Answer is worth having. Only an owner that has caught up may say that a name has never
// had a device: any other relay may be the last to get its card. Ready is as for AnswerRequest.
func (d *Directory) CanAnswer(name string, ready bool) bool {
	return d.Knows(name) || (ready && d.HasOwnNames() && d.node.Owns(name))
}

// Answer is the frame that shows a name's deciding records, or says that it has never had a device.
func (d *Directory) Answer(name string) wire.Frame { return d.AnswerFor(name, wire.KeyID{}) }

// AnswerFor is Answer for one of the name's own devices, which is also told if it must erase itself.
func (d *Directory) AnswerFor(name string, device wire.KeyID) wire.Frame {
	v := d.View(name)
	if !v.Known() {
		return &wire.Unknown{Name: name, Unadopted: d.read(name).Taken()}
	}
	frame := new(wire.Cards)
	for _, c := range v.Summary(device) {
		frame.Cards = append(frame.Cards, c.Bytes())
	}
	return frame
}

// CheckAnswer reports whether another relay's Answer is sound, and learns its records.
func (d *Directory) CheckAnswer(f *wire.Cards) bool {
	if len(f.Cards) == 0 || len(f.Cards) > holder.MaxSummary {
		return false
	}
	for _, data := range f.Cards {
		if !bytes.Equal(card.NameIn(data), card.NameIn(f.Cards[0])) || d.Check(data) == nil {
			return false
		}
	}
	return true
}

// MayUpload is the standing of a device's key, as far as this relay has heard.
func (d *Directory) MayUpload(device *card.Card) wire.Reason {
	n := d.table.open(device.Name)
	holds := n.Holder != nil && n.Holder.Key == device.Key
	switch {
	case holds && n.standing == card.Retired:
		return wire.EnrollerRetired
	case holds:
		return wire.None
	case n.Excludes(device.KeyID()):
		return wire.SenderRevoked
	}
	return wire.BadCard
}

// Parse returns nil for a record that cannot be checked, and says whether one is verified already.
// Most are, which keeps signatures off the path of mail. The record may be void.
func (d *Directory) Parse(data []byte) (c *card.Card, verified bool) {
	c = d.table.known(data)
	if c != nil {
		verified = true
	} else {
		c, _ = card.Parse(data)
	}
	if c == nil || !d.Provable(c) {
		return nil, false
	}
	return c, verified
}

// CameAfter reports whether a record's enroller gave its key the name later than it gave it to another.
// Serials of two enrollers say nothing, since they start again when all are disowned.
func (d *Directory) CameAfter(c *card.Card, other [8]byte) bool {
	return slices.ContainsFunc(d.table.open(c.Name).records, func(earlier *card.Card) bool {
		outranked := earlier.Enroller == c.Enroller && earlier.Serial > 0 && earlier.Serial < c.Serial
		return [8]byte(earlier.Key[:]) == other && (outranked || slices.Contains(holder.Ends(c), earlier.KeyID()))
	})
}

// Provable reports whether a record's enroller is, or is known to have been, in the roster.
func (d *Directory) Provable(c *card.Card) bool { return d.table.provable(c.Enroller) }

// EveryEnroller is the roster to verify what Parse returns. It may be used off the loop.
func (d *Directory) EveryEnroller() *roster.Roster { return d.wide }

func (d *Directory) counts(c *card.Card) bool { return d.table.signers[c.Enroller] != card.Void }

// Check verifies one record on the loop, and learns it. It returns nil for a bad or a void one.
func (d *Directory) Check(data []byte) *card.Card {
	c, verified := d.Parse(data)
	switch {
	case c == nil || !d.counts(c):
		return nil
	case verified:
		return c
	case c.Verify(d.node.Roster()) != nil:
		return nil
	}
	d.Learn(c)
	return c
}

// Learn takes a verified record, and reports whether it was news.
func (d *Directory) Learn(c *card.Card) bool { return d.learn(c, false) }

func (d *Directory) learn(c *card.Card, inCustody bool) bool {
	isNew := d.keep(c, inCustody)
	if isNew && d.counts(c) {
		d.meetWants(c)
		d.observer.CardChanged(c)
	}
	return isNew
}

// Keep is Learn for a record that the relay has acted on before, and tells nobody.
func (d *Directory) Keep(c *card.Card) { d.keep(c, false) }

// keep stores a record, or only caches it if it is another cell's first card. One that is in custody is always stored.
func (d *Directory) keep(c *card.Card, inCustody bool) (isNew bool) {
	data := c.Bytes()
	if d.table.has(data) || !d.genuine(c) {
		return false
	}
	isNew = !d.table.cached.Has(c.Name) || d.table.known(data) == nil
	foreign := !inCustody && d.table.rows(c.Name) == nil && !d.Keeps(c.Name)
	if foreign && !isNew {
		return false
	}
	if foreign && len(d.unreported) < mostUnreported && d.table.cache(c, data) {
		d.unreported = append(d.unreported, data)
		return true
	}
	if !d.table.hasRoom(c) {
		return false
	}
	for _, earlier := range d.table.uncache(c.Name) {
		d.store(earlier)
	}
	if isNew {
		d.store(c)
	}
	return isNew
}

func (d *Directory) store(c *card.Card) {
	p, earlier, plain := d.table.put(c)
	// The first release kept one row for a name, with nothing after the name.
	d.node.Store.Put(record.Numbered(append(record.Key(node.CardTable, c.Name), 0), hashOf(p.data)), []byte(p.data))
	d.place(p, earlier == nil, plain)
	if earlier == nil {
		d.noteArrival(c.Name)
	}
	if slices.ContainsFunc(append(earlier, p), func(row packedRecord) bool { return d.table.signers[row.enroller] != card.Active }) {
		d.carry.forget()
	}
}

// NamesAfter visits the names that have a record, in order, until visit returns false.
func (d *Directory) NamesAfter(after string, visit func(name string) bool) {
	d.node.Store.Scan([]byte{node.CardTable}, record.Key(node.CardTable, after), func(_, value []byte) bool {
		name := string(card.NameIn(value))
		if name == after {
			return true
		}
		after = name
		return visit(name)
	})
}

// Hash implements hashtree.Table, for the names that are not plain.
func (d *Directory) Hash(group int) hashtree.Hashes {
	return d.table.ends.Hash(group, d.table.describe)
}

// Bucket lists the records in one bucket of that tree.
func (d *Directory) Bucket(group, bucket int) (records []Listed) {
	for _, p := range d.table.ends.Bucket(group, bucket) {
		if d.table.provable(p.enroller) {
			records = append(records, Listed{p.id(), p.data})
		}
	}
	return records
}

// Bearing returns a record by which any relay can check what one of a name's keys has signed, or nil. The key may
// have ended, and the record may be void.
func (d *Directory) Bearing(name string, key wire.KeyID) *card.Card {
	entry := d.table.open(name)
	for _, c := range entry.records {
		if c.KeyID() == key && d.Provable(c) {
			return cmp.Or(entry.View.Proof(c.Key), c)
		}
	}
	return nil
}

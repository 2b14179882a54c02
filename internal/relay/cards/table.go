package cards

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"tideline.example/driftwood/internal/platform/recent"
	"tideline.example/driftwood/internal/protocol/address"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/hashtree"
	"tideline.example/driftwood/roster"
)

// A table has the relay's stored records in memory, and a cache of other cells' first cards. Stored records stay
// packed, but for those of the names that were lately asked for. A name is stored or cached, never both.
type table struct {
	ends   hashtree.Tree[packedRecord] // of the names that are not plain, which every relay has
	firsts hashtree.Tree[packedRecord] // of the plain names, and all notices
	names  int
	slots  map[string]address.Set // by address, those whose names are among the ends
	opened *recent.Map[string, *openedName]
	cached *recent.Map[string, *openedName]
	roster *roster.Roster // under which names are judged

	signers map[[4]byte]card.Standing // every enroller whose records can be checked
	signed  map[[4]byte]int           // bytes of records, by enroller
	bytes   int                       // of all records
}

// The thief of an enroller can sign without end, so each enroller has a share of the relay. A full
// one costs no other enroller anything, and the new ones that disown it start with none used. So that
// several thieves cannot fill the memory, the shares shrink once all together pass mostBytes.
const (
	mostBytes           = 320 << 20
	bytesAssured        = 16 << 20  // over a hundred thousand first cards
	mostBytesAnEnroller = 256 << 20 // nearly two million first cards
	mostRecordsAName    = 1024      // of each enroller
)

const (
	recentNames = 1 << 15
	// A name with more than this is stored, and so charged to its enroller's share. A card has about 140 bytes.
	mostCachedBytes = 1 << 10
)

func newTable() table {
	return table{
		opened: recent.New[string, *openedName](recentNames), cached: recent.New[string, *openedName](recentNames),
		signed: make(map[[4]byte]int), slots: make(map[string]address.Set),
	}
}

// hasRoom reports whether a new record fits its enroller's share. Notices and nameplates must never leave a name without room
// for a card or a revocation. So those are counted apart, and may pass the share by an eighth.
func (t *table) hasRoom(c *card.Card) bool {
	siblings := slices.DeleteFunc(slices.Clone(t.rows(c.Name)), func(p packedRecord) bool { return p.enroller != c.Enroller })
	share := mostBytesAnEnroller
	if t.bytes >= mostBytes {
		share = bytesAssured
	}
	if !isNotice(c) {
		siblings, share = slices.DeleteFunc(siblings, func(p packedRecord) bool { return p.notice }), share+share/8
	}
	return len(siblings) < mostRecordsAName && t.signed[c.Enroller] < share
}

type packedRecord struct {
	// The high half is from the name, so that its records share a bucket. The low half is from the
	// record, so that every relay sorts them alike.
	order    uint64
	data     string
	enroller [4]byte
	notice   bool
}

type openedName struct {
	holder.View
	standing card.Standing  // of Holder
	under    *roster.Roster // by which those two were worked out
	records  []*card.Card
	packed   []string // the same, in the same order
}

func (n *openedName) add(c *card.Card, data string) {
	n.records, n.packed, n.under = append(n.records, c), append(n.packed, data), nil
}

func (p packedRecord) Order() uint64 { return p.order }

// id names a record to another relay. The start of the signature keeps a thief from making one that passes for another.
func (p packedRecord) id() (id wire.Digest) {
	binary.BigEndian.PutUint64(id[:], p.order)
	copy(id[8:], p.signature())
	return id
}

func (p packedRecord) signature() string { return p.data[len(p.data)-len(wire.Signature{}):] }

func hashOf(text string) uint64 {
	sum := sha256.Sum256([]byte(text))
	return binary.BigEndian.Uint64(sum[:])
}

func pack(c *card.Card) packedRecord {
	data := string(c.Bytes())
	return packedRecord{hashOf(c.Name)>>32<<32 | hashOf(data)>>32, data, c.Enroller, isNotice(c)}
}

// parse cannot fail, since only a parsed record is packed.
func (p packedRecord) parse() *card.Card {
	c, _ := card.Parse([]byte(p.data))
	return c
}

func parseAll(rows []packedRecord) (records []*card.Card) {
	for _, p := range rows {
		records = append(records, p.parse())
	}
	return records
}

// provable is false for a record that was stored before the relay kept past rosters, and whose
// enroller was gone by then. No peer would take it.
func (t *table) provable(enroller [4]byte) bool {
	_, known := t.signers[enroller]
	return known
}

func (t *table) describe(p packedRecord, text []byte) []byte {
	if !t.provable(p.enroller) {
		return text
	}
	return append(text, p.signature()...)
}

func rowsIn(tree *hashtree.Tree[packedRecord], name string) (rows []packedRecord) {
	hash := hashOf(name)
	for _, p := range tree.Near(hash) {
		if p.order>>32 == hash>>32 && card.NameIn(p.data) == name {
			rows = append(rows, p)
		}
	}
	return rows
}

// rows lists a name's stored records.
func (t *table) rows(name string) []packedRecord {
	return append(rowsIn(&t.firsts, name), rowsIn(&t.ends, name)...)
}

// nobody is the view of a name that has no record.
var nobody = new(openedName)

func (t *table) open(name string) *openedName {
	n, found := t.opened.Get(name)
	if !found {
		n, found = t.cached.Get(name)
	}
	if !found {
		rows := t.rows(name)
		if rows == nil {
			return nobody
		}
		n = new(openedName)
		for _, p := range rows {
			n.add(p.parse(), p.data)
		}
		t.opened.Put(n.records[0].Name, n)
	}
	if n.under != t.roster {
		n.View, n.standing, n.under = holder.Judge(n.records, t.roster), card.Void, t.roster
		if n.Holder != nil {
			n.standing = t.signers[n.Holder.Enroller]
		}
	}
	return n
}

// known returns the table's copy of a record, stored or cached, if it has these very bytes.
func (t *table) known(data []byte) *card.Card {
	n := t.open(string(card.NameIn(data)))
	for i, own := range n.packed {
		if own == string(data) {
			return n.records[i]
		}
	}
	return nil
}

// has reports whether a record is stored.
func (t *table) has(data []byte) bool {
	return slices.ContainsFunc(t.rows(string(card.NameIn(data))), func(p packedRecord) bool { return p.data == string(data) })
}

func (t *table) hasID(id wire.Digest) bool {
	order := binary.BigEndian.Uint64(id[:])
	matches := func(p packedRecord) bool { return p.order == order && p.id() == id }
	return slices.ContainsFunc(t.firsts.Near(order), matches) || slices.ContainsFunc(t.ends.Near(order), matches)
}

// cache takes a record of a name that has none stored. It reports false if the name must be stored after all.
func (t *table) cache(c *card.Card, data []byte) bool {
	n, found := t.cached.Get(c.Name)
	if !found {
		n = new(openedName)
	}
	size := len(data)
	for _, other := range n.packed {
		size += len(other)
	}
	if size > mostCachedBytes || !holder.Plain(append(slices.Clip(n.records), c)...) {
		return false
	}
	n.add(c, string(data))
	t.cached.Put(c.Name, n)
	return true
}

// uncache takes a name's records out of the cache.
func (t *table) uncache(name string) []*card.Card {
	n, found := t.cached.Get(name)
	if !found {
		return nil
	}
	t.cached.Delete(name)
	return n.records
}

// put adds a record that is not stored yet. It returns the name's earlier ones too, and whether only its keepers need it.
func (t *table) put(c *card.Card) (p packedRecord, earlier []packedRecord, plain bool) {
	p, earlier = pack(c), t.rows(c.Name)
	plain = isNotice(c) || (len(rowsIn(&t.ends, c.Name)) == 0 && holder.Plain(append(parseAll(earlier), c)...))
	if plain {
		t.firsts.Add(p)
	} else {
		for _, other := range rowsIn(&t.firsts, c.Name) {
			if !isNotice(other.parse()) {
				t.firsts.Remove(other)
				t.ends.Add(other)
			}
		}
		t.ends.Add(p)
		t.noteSlot(c)
	}
	if earlier == nil {
		t.names++
	}
	t.signed[p.enroller] += len(p.data)
	t.bytes += len(p.data)
	if n, found := t.opened.Get(c.Name); found {
		n.add(c, p.data)
	}
	return p, earlier, plain
}

func isNotice(c *card.Card) bool { return !c.HasKey() && holder.Plain(c) }

// follow has names judged under a roster. Wide is that roster with every former enroller too.
func (t *table) follow(r, wide *roster.Roster) {
	t.roster, t.signers = r, make(map[[4]byte]card.Standing)
	for _, keys := range [][]roster.Key{wide.Enrollers, wide.RetiredEnrollers} {
		for _, key := range keys {
			claim := card.Card{Enroller: [4]byte(key[:])}
			t.signers[claim.Enroller] = claim.Standing(r)
		}
	}
	t.ends.TouchAll()
}

package cards

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/hashtree"
	"tideline.example/driftwood/roster"
)

// A table has every record of every name in memory. In a large network a relay uses few of them,
// so a name's records stay packed until it is first asked for.
type table struct {
	tree   hashtree.Tree[packedRecord]
	names  int
	opened map[string]*openedName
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

func newTable() table {
	return table{opened: make(map[string]*openedName), signed: make(map[[4]byte]int)}
}

// hasRoom reports whether a new record fits its enroller's share.
func (t *table) hasRoom(c *card.Card) bool {
	siblings := 0
	for _, p := range t.rows(c.Name) {
		if p.enroller == c.Enroller {
			siblings++
		}
	}
	share := mostBytesAnEnroller
	if t.bytes >= mostBytes {
		share = bytesAssured
	}
	return siblings < mostRecordsAName && t.signed[c.Enroller] < share
}

type packedRecord struct {
	// The high half is from the name, so that its records share a bucket. The low half is from the
	// record, so that every relay sorts them alike.
	order    uint64
	data     string
	enroller [4]byte
}

type openedName struct {
	holder.View
	standing card.Standing // of Holder
	records  []*card.Card
	packed   []string // the same, in the same order
}

func (p packedRecord) Order() uint64 { return p.order }

func hashOf(text string) uint64 {
	sum := sha256.Sum256([]byte(text))
	return binary.BigEndian.Uint64(sum[:])
}

func pack(c *card.Card) packedRecord {
	data := string(c.Bytes())
	return packedRecord{hashOf(c.Name)>>32<<32 | hashOf(data)>>32, data, c.Enroller}
}

// parse cannot fail, since only a parsed record is packed.
func (p packedRecord) parse() *card.Card {
	c, _ := card.Parse([]byte(p.data))
	return c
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
	return append(text, p.data[len(p.data)-len(wire.Signature{}):]...)
}

// rows lists a name's records.
func (t *table) rows(name string) (rows []packedRecord) {
	hash := hashOf(name)
	for _, p := range t.tree.Near(hash) {
		if p.order>>32 == hash>>32 && card.NameIn(p.data) == name {
			rows = append(rows, p)
		}
	}
	return rows
}

// nobody is the view of a name that has no record.
var nobody = new(openedName)

func (t *table) open(name string) *openedName {
	if n := t.opened[name]; n != nil {
		return n
	}
	rows := t.rows(name)
	if rows == nil {
		return nobody
	}
	n := new(openedName)
	for _, p := range rows {
		n.records, n.packed = append(n.records, p.parse()), append(n.packed, p.data)
	}
	t.judge(n)
	t.opened[n.records[0].Name] = n
	return n
}

func (t *table) judge(n *openedName) {
	n.View, n.standing = holder.Judge(n.records, t.roster), card.Void
	if n.Holder != nil {
		n.standing = t.signers[n.Holder.Enroller]
	}
}

// known returns the table's copy of a record, if it has these very bytes.
func (t *table) known(data []byte) *card.Card {
	n := t.opened[string(card.NameIn(data))]
	if n == nil {
		n = t.open(string(card.NameIn(data)))
	}
	for i, own := range n.packed {
		if own == string(data) {
			return n.records[i]
		}
	}
	return nil
}

// has is known for a name that need not be opened.
func (t *table) has(data []byte) bool {
	return slices.ContainsFunc(t.rows(string(card.NameIn(data))), func(p packedRecord) bool { return p.data == string(data) })
}

// put reports whether the record is new, and whether a retired enroller has signed for its name.
func (t *table) put(c *card.Card) (p packedRecord, isNew, retired bool) {
	p = pack(c)
	rows := t.rows(c.Name)
	retired = t.signers[p.enroller] == card.Retired
	for _, other := range rows {
		if other.data == p.data {
			return p, false, false
		}
		retired = retired || t.signers[other.enroller] == card.Retired
	}
	if rows == nil {
		t.names++
	}
	t.tree.Add(p)
	t.signed[p.enroller] += len(p.data)
	t.bytes += len(p.data)
	if n := t.opened[c.Name]; n != nil {
		n.records, n.packed = append(n.records, c), append(n.packed, p.data)
		t.judge(n)
	}
	return p, true, retired
}

// follow judges the names under a roster. Wide is that roster with every former enroller too.
func (t *table) follow(r, wide *roster.Roster) {
	t.roster, t.signers = r, make(map[[4]byte]card.Standing)
	for _, keys := range [][]roster.Key{wide.Enrollers, wide.RetiredEnrollers} {
		for _, key := range keys {
			claim := card.Card{Enroller: [4]byte(key[:])}
			t.signers[claim.Enroller] = claim.Standing(r)
		}
	}
	t.tree.TouchAll()
	for _, n := range t.opened {
		t.judge(n)
	}
}

package grants

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/keytree"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// Trees are the keys of all the mail that a device may yet receive.
type Trees struct {
	store  host.Store
	namer  hash.Hash
	latest cut            // a letter is nearly always taken as it is opened, so its leaf is derived only once
	counts map[string]int // of the rows of skipped keys, by prefix; see cost
}

// A treeName is the leaf of the seed's tree that roots one sender's. Nobody else can work it out, so 64 bits need only rule out chance.
type treeName uint64

const seedHeight = 64

func newTrees(store host.Store, own *card.Identity) *Trees {
	secret := sha256.Sum256(append([]byte("driftwood/3 tree names\x00"), own.Key.Seed()...))
	return &Trees{store: store, namer: hmac.New(sha256.New, secret[:]), counts: make(map[string]int)}
}

func (t *Trees) nameOf(sender roster.Key) treeName {
	t.namer.Reset()
	t.namer.Write(sender[:])
	return treeName(binary.BigEndian.Uint64(t.namer.Sum(nil)))
}

func (n treeName) key(table byte) []byte { return record.Numbered([]byte{table}, uint64(n)) }

// A spanRow is a run of leaves that are not erased.
type spanRow struct {
	keys      keytree.Span
	skippedOn wire.Day // when a later leaf was used, in the table of skipped keys
}

func (r *spanRow) Code(c *wire.Coder) { r.keys.Code(c); r.skippedOn.Code(c) }

// putSpan files a span under its last leaf, so that the first row from any leaf on is the only one that can have it.
func putSpan(store host.Store, prefix []byte, row spanRow) (added int) {
	const thirdOfAPage = 78 // nodes; only two longer rows fit into a page of the store, so such a span is halved
	nodes := row.keys.Nodes()
	if nodes > thirdOfAPage {
		nodes = (nodes + 1) / 2
	}
	for rest := row.keys; !rest.Empty(); {
		row.keys, rest = rest.Cut(nodes)
		record.Put(store, row.keys.Last().Append(bytes.Clone(prefix)), &row)
		added++
	}
	return added
}

// A cut is a stored span, split at one leaf.
type cut struct {
	key, value []byte // of its row
	leaf       keytree.Leaf

	before, after keytree.Span
	secret        keytree.Key
}

// cutRow reports false if a row, which may be nil, does not have the leaf.
func (t *Trees) cutRow(key, value []byte, leaf keytree.Leaf) (cut, bool) {
	if value == nil {
		return cut{}, false
	}
	if t.latest.leaf == leaf && bytes.Equal(t.latest.value, value) {
		return t.latest, true
	}
	var row spanRow
	record.Read(value, &row)
	if !row.keys.Has(leaf) {
		return cut{}, false
	}
	t.latest = cut{key: key, value: value, leaf: leaf}
	t.latest.before, t.latest.secret, t.latest.after = row.keys.Split(leaf)
	return t.latest, true
}

// cutFiled is cutRow for the spans that putSpan has filed.
func (t *Trees) cutFiled(prefix []byte, leaf keytree.Leaf) (cut, bool) {
	for key, value := range record.Rows(t.store, prefix, leaf.Append(bytes.Clone(prefix))) {
		return t.cutRow(key, value, leaf)
	}
	return cut{}, false
}

// unused returns the row of a tree's leaves above the highest that is used, or nil. A new tree's root moves there from the seed.
func (t *Trees) unused(name treeName) []byte {
	if value := t.store.Get(name.key(rows.TreeTable)); value != nil {
		return value
	}
	seed := []byte{rows.SeedTable}
	root, found := t.cutFiled(seed, keytree.Leaf{Low: uint64(name)})
	if !found {
		return nil
	}
	t.latest = cut{}
	t.store.Delete(root.key)
	putSpan(t.store, seed, spanRow{keys: root.before})
	putSpan(t.store, seed, spanRow{keys: root.after})
	value := wire.Marshal(nil, &spanRow{keys: keytree.New(root.secret, letter.TreeHeight)})
	t.store.Put(name.key(rows.TreeTable), value)
	return value
}

func (t *Trees) cutFor(name treeName, l *wire.Letter) (cut, bool) {
	tick := letter.TickIn(l)
	if tick == 0 {
		return cut{}, false
	}
	if c, found := t.cutRow(name.key(rows.TreeTable), t.unused(name), tick.Leaf(l.ID)); found {
		return c, true
	}
	return t.cutFiled(name.key(rows.SkippedKeyTable), tick.Leaf(l.ID))
}

// KeyOf returns the key of a letter that its sender has signed. It is zero if the letter needs none, or the device lacks it.
func (t *Trees) KeyOf(sender roster.Key, l *wire.Letter) letter.MessageKey {
	if !letter.IsTicked(l) {
		return letter.MessageKey{}
	}
	c, found := t.cutFor(t.nameOf(sender), l)
	if !found {
		return letter.MessageKey{}
	}
	return letter.NewMessageKey(letter.TickIn(l), l.ID, c.secret)
}

// Erase erases the key of a letter whose id is known, at the latest in this transaction. The letter must have opened.
// Otherwise the thief of a sender could name the leaf of its saved mail, and so recall that.
// It reports whether the key has had to stay, to spare the disk.
func (t *Trees) Erase(sender roster.Key, l *wire.Letter, now wire.Date) (kept bool) {
	if !letter.IsTicked(l) {
		return false
	}
	name := t.nameOf(sender)
	c, found := t.cutFor(name, l)
	if !found || c.leapsFarAhead(now) || t.crowdsDisk(name) {
		return found
	}
	t.latest = cut{}
	today := wire.DayOf(now.Time())
	t.noteAdded(name, putSpan(t.store, name.key(rows.SkippedKeyTable), spanRow{c.before, today}))
	if c.after.Empty() {
		t.store.Delete(c.key)
	} else {
		record.Put(t.store, c.key, &spanRow{c.after, today})
	}
	return false
}

// leapsFarAhead reports whether a cut would skip ticks whose time is far off. Their rows could not be pruned until then,
// since a sender may yet use them. So the leaf stays instead. Small steps are for a pair that a wrong time has left far ahead.
func (c cut) leapsFarAhead(now wire.Date) bool {
	const smallStep = 64 // ticks, or four seconds
	far := letter.Tick(c.leaf.High) > letter.TickOf(now.Add(timers.FarthestTick))
	return far && !c.before.Empty() && c.leaf.High > c.before.First().High+smallStep
}

// grantFor returns a sender's whole ticks above the highest that is used. They are the same whenever, and by whichever
// copy of the store, they are granted.
func (t *Trees) grantFor(sender roster.Key) keytree.Span {
	value := t.unused(t.nameOf(sender))
	if value == nil {
		return keytree.Span{}
	}
	var row spanRow
	record.Read(value, &row)
	if row.keys.First() == (keytree.Leaf{}) {
		return row.keys // the root alone
	}
	return row.keys.After((letter.FirstWholeTick(row.keys) - 1).LastLeaf())
}

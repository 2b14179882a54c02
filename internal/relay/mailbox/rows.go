package mailbox

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
)

// The rows, each behind its table's byte:
//
//	index   mailbox 8, queue 12, ref 39          the letter's route, size and after
//	refused the same                             the same for a refused letter, and its refusal's serial and day
//	letter  the same                             the letter
//	young   number 8, id 16                      a letter that has none of those rows yet (young.go)
//	summary mailbox 8, queue 12                  the queue's size and digest, or a mark (summaries.go)
//	answer  day 2, name 8, id 16, key id 8       the rest of the answer, and whether it counts
//	serial  name 8, key id 8, stretch 8          the last answer in that stretch of serials (serials.go)
//	ledger  name 8                               the name, and what bounds its answers (flood.go)
//
// A refusal's key goes on with its whole ref. The index lets a relay list and compare without reading letters.
// Answers begin with their day, so that the store compacts only today's, and a day ends as one range.

// A nameHash stands for a recipient's name in keys.
type nameHash [8]byte

func hashName(name string) nameHash {
	sum := sha256.Sum256(append(append(make([]byte, 0, 96), "driftwood/3 mailbox\x00"...), name...))
	return nameHash(sum[:])
}

// hashOf is hashName, which one letter or answer needs several times.
func (s *Store) hashOf(name string) nameHash {
	if last := &s.lastHashed; name != last.name || name == "" {
		last.name, last.hash = name, hashName(name)
	}
	return s.lastHashed.hash
}

// Buckets is how many parts owners compare mail in. All of a name's letters and answers are in one.
const Buckets = wire.Fanout * wire.Fanout

// BucketOf is the bucket of a recipient's name.
func BucketOf(name string) int { return hashName(name).bucket() }

func (h nameHash) bucket() int { return int(binary.BigEndian.Uint16(h[:]) >> 4) }

// order sorts mailboxes by bucket, and is the same at every relay.
func (a Address) order() uint64 {
	name := hashName(a.Name)
	rest := sha256.Sum256(append(append(make([]byte, 0, 16), name[:]...), a.Key[:]...))
	return uint64(name.bucket())<<52 | binary.BigEndian.Uint64(rest[:])>>12
}

// A queuePrefix starts the keys of one queue's rows. It is long enough that no made-up name shares another's.
type queuePrefix [20]byte

func prefixOf(order uint64, to Address, from string) (prefix queuePrefix) {
	text := append(append(append(append(make([]byte, 0, 160), to.Key[:]...), to.Name...), 0), from...)
	sum := sha256.Sum256(text)
	binary.BigEndian.PutUint64(prefix[:], order)
	copy(prefix[8:], sum[:])
	return prefix
}

func (p *queuePrefix) rows(table byte) []byte {
	return append(append(make([]byte, 0, 1+len(p)+wire.RefSize), table), p[:]...)
}

func (p *queuePrefix) key(table byte, ref wire.Ref) []byte { return ref.Append(p.rows(table)) }

// An indexRow describes a letter.
type indexRow struct {
	wire.Route
	size     int
	after    wire.Ref
	gap      *gap
	standsIn bool
	misdated bool
}

func (r *indexRow) Code(c *wire.Coder) {
	r.Route.Code(c)
	wire.Int(c, &r.size, 1<<20)
	follows, hasGap := !r.after.IsZero(), r.gap != nil
	orphaned := r.gap.isOrphan()
	c.Flags(&follows, &hasGap, &r.standsIn, &r.misdated, &orphaned)
	if follows {
		r.after.Code(c)
	}
	if hasGap {
		r.gap = cmp.Or(r.gap, &gap{orphaned: orphaned})
		r.gap.ref.Code(c)
	}
}

func (r *indexRow) entry(key []byte, from *sender) Entry {
	e := Entry{After: r.after, Size: r.size, from: from, gap: r.gap, standsIn: r.standsIn, misdated: r.misdated}
	record.Read(key[len(key)-wire.RefSize:], &e.Ref)
	return e
}

func (r *indexRow) value() []byte {
	return wire.Marshal(make([]byte, 0, len(r.From)+len(r.To)+24+wire.RefSize), r)
}

func letterRow(l *wire.Letter) []byte {
	return wire.Marshal(make([]byte, 0, len(l.From)+len(l.To)+len(l.Seal)+184), l)
}

// Import writes a letter into a store that is not loaded, whatever it follows and whatever the quotas. The store
// must get its sender's card too. Importing a letter again changes nothing.
func Import(store host.Store, l *wire.Letter) {
	to, ref := Address{l.To, l.ToKey}, letter.RefOf(l)
	prefix := prefixOf(to.order(), to, l.From)
	index := indexRow{Route: l.Route, size: SizeOf(l), after: l.After}
	store.Put(prefix.key(node.IndexTable, ref), index.value())
	store.Put(prefix.key(node.LetterBodyTable, ref), letterRow(l))
	markChanged(store, prefix)
}

func dayRows(day wire.Day) []byte {
	return binary.BigEndian.AppendUint16(append(make([]byte, 0, answerKeySize), node.AnswerTable), uint16(day))
}

func answerRows(day wire.Day, name nameHash) []byte { return append(dayRows(day), name[:]...) }

// Where the parts of an answer's key begin.
const (
	nameInKey     = 1 + 2
	idInKey       = nameInKey + len(nameHash{})
	keyIDInKey    = idInKey + len(wire.ID{})
	answerKeySize = keyIDInKey + len(wire.KeyID{})
)

func ackKey(day wire.Day, name nameHash, key wire.KeyID, id wire.ID) []byte {
	return append(append(answerRows(day, name), id[:]...), key[:]...)
}

func refusalKey(day wire.Day, name nameHash, key wire.KeyID, ref wire.Ref) []byte {
	return ref.Append(ackKey(day, name, key, ref.ID))
}

// An answerRow is a Kept without what its key says.
type answerRow Kept

func (r *answerRow) Code(c *wire.Coder) {
	a := &r.Answer
	a.CodeKindAndSum(c)
	c.Name(&a.From)
	a.Serial.Code(c)
	a.Day.Code(c)
	c.Fixed(a.Sig[:])
	c.Flags(&r.Counts)
	r.witnesses.Code(c)
}

func (k *Kept) key(name nameHash) []byte {
	if k.Answer.Kind == wire.Refused {
		return refusalKey(k.Under, name, k.Answer.ToKey, k.Answer.Ref)
	}
	return ackKey(k.Under, name, k.Answer.ToKey, k.Answer.Ref.ID)
}

func (k *Kept) value() []byte {
	return wire.Marshal(make([]byte, 0, len(k.Answer.From)+80), (*answerRow)(k))
}

func readAnswer(to string, key, value []byte) (k Kept) {
	record.Read(value, (*answerRow)(&k))
	k.Under = wire.Day(binary.BigEndian.Uint16(key[1:]))
	k.Answer.To, k.Answer.ToKey, k.Answer.Ref.ID = to, wire.KeyID(key[keyIDInKey:]), wire.ID(key[idInKey:])
	if len(key) > answerKeySize {
		record.Read(key[answerKeySize:], &k.Answer.Ref)
	}
	return k
}

// inTable returns a key as that of another table whose rows are named alike.
func inTable(table byte, key []byte) []byte { return slices.Concat([]byte{table}, key[1:]) }

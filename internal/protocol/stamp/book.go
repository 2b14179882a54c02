// Package stamp finds out a store that went back, vanished or runs twice (rule 22).
//
// At each start a relay notes a random start id in its [Book], and then shows a
// signed stamp. Its peers hold the newest in a [Kept], and show it back when a later stamp does
// not follow from it. Only a stamp under the store's own key counts, so a liar cannot accuse
// it. A stamp is on disk before it is shown, so a power cut is no rewind.
package stamp

import (
	"crypto/ed25519"

	"tideline.example/driftwood/internal/protocol/curve"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A Finding is what a stamp that was shown back says about the store.
type Finding uint8

const (
	Nothing  Finding = iota // the stamp is the store's own, false, or old news
	WentBack                // the key has run from a store that this one does not continue
	Copied                  // and that other store is still in use
)

// A Book is the starts of one store. It takes one table of that store, and a row for each start.
type Book struct {
	store host.Store
	table byte
	key   ed25519.PrivateKey

	head    head
	newest  wire.Stamp  // perhaps not on disk yet
	current *wire.Stamp // on disk
	rivals  map[wire.StartID]bool
	show    func(wire.Stamp)
}

type head struct {
	number   uint64
	start    wire.StartID
	reported uint64 // the highest number among the foreign stamps that were reported
}

func (h *head) Code(c *wire.Coder) {
	c.Uint(&h.number)
	c.Fixed(h.start[:])
	c.Uint(new(uint64)) // this and the last were only for devices, before release 3
	c.Uint(&h.reported)
	if c.More() {
		c.Uint(new(uint64))
	}
}

// A startRow is what the book notes of one start.
type startRow struct {
	number   uint64 // of its latest stamp
	rivalled bool   // it was shown a stamp that the store lacked
}

func (r *startRow) Code(c *wire.Coder) { c.Uint(&r.number); c.Flags(&r.rivalled) }

// Open notes a new start. Show is called with each stamp of this start once it is on disk: send
// that to every peer that keeps stamps.
func Open(store host.Store, table byte, key ed25519.PrivateKey, random func([]byte), show func(wire.Stamp)) *Book {
	b := &Book{store: store, table: table, key: key, show: show, rivals: make(map[wire.StartID]bool)}
	record.Get(store, []byte{table}, &b.head)
	b.newest.Previous = b.head.start
	random(b.newest.Start[:])
	b.head.start = b.newest.Start
	b.Renew()
	return b
}

// Current is the stamp to show on a new link. It is false until the first is on disk.
func (b *Book) Current() (wire.Stamp, bool) {
	if b.current == nil {
		return wire.Stamp{}, false
	}
	return *b.current, true
}

func (b *Book) row(start wire.StartID) []byte { return record.Key(b.table, start[:]) }

// Renew makes a higher stamp in the same start. A copy taken of a running store lacks only the
// stamps made since, so a process that runs for long renews now and then.
func (b *Book) Renew() {
	b.head.number++
	b.newest.Number = b.head.number
	record.Put(b.store, b.row(b.newest.Start), &startRow{b.head.number, b.newest.Rival != wire.StartID{}})
	record.Put(b.store, []byte{b.table}, &b.head)
	minted := b.newest
	b.store.Sync(func() {
		minted.Sig = curve.Sign(b.key, signedText(&minted))
		b.current = &minted
		b.show(minted)
	})
}

// Has reports whether a stamp is one of the store's own.
func (b *Book) Has(s wire.Stamp) bool { return s.Number <= b.startOf(s.Start).number }

// Judge looks at a stamp that a peer has kept. After a finding the book makes a higher stamp that
// names the rival, so that a rival which still runs learns of this store too. Each start of a
// rival earns at most two, so two copies soon fall quiet.
func (b *Book) Judge(shown wire.Stamp) Finding {
	if b.Has(shown) {
		return Nothing
	}
	finding := WentBack
	if b.answersThisStore(shown) {
		finding = Copied
	}
	firstProofOfCopy := b.namesThisProcess(shown) && !b.newest.Copied
	oldNews := shown.Number <= b.head.reported || b.rivals[shown.Start]
	if oldNews && !firstProofOfCopy || !Verify(roster.KeyOf(b.key), shown) {
		return Nothing
	}
	b.rivals[shown.Start] = true
	b.head.reported = max(b.head.reported, shown.Number)
	b.head.number = max(b.head.number, min(shown.Number, maxNumber))
	b.newest.Rival = shown.Start
	b.newest.Copied = b.newest.Copied || finding == Copied
	b.Renew()
	return finding
}

// maxNumber keeps a thief's stamp from making the numbers wrap.
const maxNumber = 1 << 62

// answersThisStore reports whether a foreign stamp proves that its store is in use beside this one.
// Copies that take turns never run together, so it is enough that it names an earlier start which
// had itself met a rival. Naming any other earlier start proves nothing: two restores in a row, the
// second from a later backup, look like that.
func (b *Book) answersThisStore(foreign wire.Stamp) bool {
	return b.namesThisProcess(foreign) || b.startOf(foreign.Rival).rivalled
}

// namesThisProcess reports whether a foreign stamp was made after the book was opened.
func (b *Book) namesThisProcess(foreign wire.Stamp) bool {
	return foreign.Rival == b.newest.Start || foreign.Previous == b.newest.Start
}

// startOf is zero for a start that the store lacks.
func (b *Book) startOf(id wire.StartID) (row startRow) {
	record.Get(b.store, b.row(id), &row)
	return row
}

// Verify reports whether the key signed the stamp.
func Verify(key roster.Key, s wire.Stamp) bool { return curve.Verify(key, signedText(&s), s.Sig[:]) }

type unsigned wire.Stamp

func (u *unsigned) Code(c *wire.Coder) { (*wire.Stamp)(u).CodeUnsigned(c) }

func signedText(s *wire.Stamp) []byte {
	return wire.Marshal([]byte("driftwood/1 stamp\x00"), (*unsigned)(s))
}

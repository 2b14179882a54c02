// Package shelf keeps a device's blobs: one copy of each, for as long as any message holds it.
//
// A blob is stored as it travels, encrypted under a key that only its messages' rows have. Its pages are
// rows of the store, so they share the transactions of those messages, and are erased as they are.
package shelf

import (
	"time"

	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/blob"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A Shelf is all of a device's blobs.
type Shelf struct {
	env     *env.Env
	spoiled map[wire.Blob]bool   // a page is missing, and the entry does not say so yet
	counted map[wire.Blob]uint64 // see census.go

	// HasRow is set for a store that keeps rows in files. It finds a row also while its file is away.
	HasRow func(key []byte) bool
}

// A place names a blob's pages, since a sender knows the id only after the last.
type place [8]byte

// The kinds of row in rows.BlobTable.
const (
	draftRow = iota // place
	entryRow        // blob
	linksRow        // place; only for a blob that this device made
	tailRow         // place; see spareKey
)

type entry struct {
	place   place
	holders uint64
	blob.Cursor
	senders uint64 // the holders whose mail is not saved yet, for whom each page has a spare
	reached int    // the pages that it had before damage set it back
}

func (e *entry) Code(c *wire.Coder) {
	c.Fixed(e.place[:])
	c.Uint(&e.holders)
	wire.Int(c, &e.Have, wire.MaxBlob/wire.ChunkSize)
	c.Fixed(e.Next[:])
	if c.More() {
		c.Uint(&e.senders)
		wire.Int(c, &e.reached, wire.MaxBlob/blob.PageSize+1)
	}
}

func (e *entry) pages() int { return max(e.reached, pagesFor(e.Have)) }

func entryKey(b wire.Blob) []byte { return wire.Marshal([]byte{rows.BlobTable, entryRow}, &b) }

func (p place) key(kind byte) []byte { return append([]byte{rows.BlobTable, kind}, p[:]...) }

func (p place) pageKey(page int) []byte {
	return record.Numbered(record.Key(rows.PageTable, p[:]), uint64(page))
}

func pagesFor(chunks int) int { return (chunks + blob.PageChunks - 1) / blob.PageChunks }

// Open drops the drafts that the last run left.
func Open(env *env.Env) *Shelf {
	s := &Shelf{env: env, spoiled: make(map[wire.Blob]bool)}
	var left []*Draft
	for key, d := range record.Values[Draft](env.Store, []byte{rows.BlobTable, draftRow}, nil) {
		d.shelf, d.place = s, place(key[2:])
		left = append(left, d)
	}
	for _, d := range left {
		d.Close()
	}
	return s
}

func (s *Shelf) find(b wire.Blob) (e entry, found bool) {
	e.Blob = b
	found = record.Get(s.env.Store, entryKey(b), &e)
	if s.spoiled[b] {
		e.reached, e.Cursor = e.pages(), blob.Cursor{Blob: b}
	}
	return e, found
}

func (s *Shelf) save(e *entry) {
	delete(s.spoiled, e.Blob)
	delete(s.counted, e.Blob)
	record.Put(s.env.Store, entryKey(e.Blob), e)
}

// findOrPlace makes a place for a blob that has none.
func (s *Shelf) findOrPlace(b wire.Blob) entry {
	e, found := s.find(b)
	if !found {
		s.env.Host.Random(e.place[:])
	}
	return e
}

// Hold keeps a blob, or makes a place for it, until Release.
func (s *Shelf) Hold(b wire.Blob) {
	e := s.findOrPlace(b)
	e.holders++
	s.save(&e)
}

// HoldAtLeast raises a blob's count of holders to what the caller has counted. It never lowers one, since damage
// may have hidden a holder from the caller. A blob that is gone gets a place again, or the same bytes in a later
// message would be erased with the earlier one.
func (s *Shelf) HoldAtLeast(b wire.Blob, holders uint64) {
	e := s.findOrPlace(b)
	if e.holders < holders {
		e.holders = holders
		s.save(&e)
	}
}

// Release erases a blob that nothing else holds.
func (s *Shelf) Release(b wire.Blob) {
	switch e, found := s.find(b); {
	case !found:
	case e.holders > 1:
		e.holders--
		s.save(&e)
	default:
		s.drop(&e)
	}
}

func (s *Shelf) drop(e *entry) {
	delete(s.spoiled, e.Blob)
	delete(s.counted, e.Blob)
	s.env.Store.Delete(entryKey(e.Blob))
	s.erase(e.place, e.pages())
	if e.senders > 0 {
		s.eraseSpares(e.place, e.pages())
	}
}

func (s *Shelf) erase(p place, pages int) {
	s.env.Store.Delete(p.key(linksRow))
	for page := range pages {
		s.env.Store.Delete(p.pageKey(page))
	}
}

// Stored is how many bytes of a blob are here.
func (s *Shelf) Stored(b wire.Blob) int64 {
	e, _ := s.find(b)
	return b.Bytes(e.Have)
}

// Whole reports whether all of them are.
func (s *Shelf) Whole(b wire.Blob) bool { return s.Stored(b) == b.Size }

// Page returns one page of a whole blob, still encrypted, which must not be changed. It is nil if the
// blob is not here, or if damage has cost the page, after which the blob is no longer whole.
func (s *Shelf) Page(b wire.Blob, page int) []byte {
	e, found := s.find(b)
	if !found || !e.Whole() {
		return nil
	}
	data := s.env.Store.Get(e.place.pageKey(page))
	if data == nil && page < e.pages() {
		data = s.spare(&e, page)
	}
	return data
}

// Read returns all of a blob, decrypted, or nil if any of it is missing.
func (s *Shelf) Read(secret blob.Secret) []byte {
	plain := make([]byte, 0, secret.Blob.Size)
	for page := range pagesFor(secret.Blob.Chunks()) {
		plain = append(plain, s.Page(secret.Blob, page)...)
	}
	if int64(len(plain)) != secret.Blob.Size {
		return nil
	}
	secret.Key.Apply(plain, 0)
	return plain
}

// Run returns one page of a blob that this device made, ready to be sent.
func (s *Shelf) Run(b wire.Blob, page int) (run blob.Run, ok bool) {
	const linkSize = len(wire.ChunkLink{})
	e, _ := s.find(b)
	data, links := s.Page(b, page), s.env.Store.Get(e.place.key(linksRow))
	if data == nil || len(links) < (page+1)*linkSize {
		return blob.Run{}, false
	}
	return blob.Run{First: page * blob.PageChunks, Data: data, After: blob.Links(data, wire.ChunkLink(links[page*linkSize:]))[1:]}, true
}

// A Filling takes the chunks of a blob that is held, as they come.
type Filling struct {
	blob.Cursor
	shelf            *Shelf
	tail             []byte // of the page that is not full
	savedAt, beganAt time.Duration
	cramped          bool // a page had no room, so none after it is stored
}

// ForTexts is the room that no page may take, however many blobs are coming at once.
const ForTexts = 512 << 10

// saveEvery bounds what a crash costs a thin link.
const saveEvery = 5 * time.Second

// Fill goes on from what is stored.
func (s *Shelf) Fill(b wire.Blob) *Filling {
	e, _ := s.find(b)
	f := &Filling{Cursor: e.Cursor, shelf: s, savedAt: s.env.Now(), beganAt: s.env.Now()}
	if begun := e.Have % blob.PageChunks; begun > 0 && !e.Whole() {
		f.tail = append(f.tail, s.env.Store.Get(e.place.pageKey(e.Have/blob.PageChunks))...)
		if len(f.tail) != begun*wire.ChunkSize {
			f.Cursor, f.tail = blob.Cursor{Blob: b}, nil // damage has cost it
		}
	}
	return f
}

// Add is blob.Cursor.Take, and stores what is new.
func (f *Filling) Add(frame *wire.Chunks) (fresh int, ok bool) {
	run, ok := f.Take(frame)
	for i, after := range run.After {
		f.tail = append(f.tail, blob.Slice(run.Data, i, i+1)...)
		if have := run.First + i + 1; have%blob.PageChunks == 0 {
			f.save(have, after)
			f.tail = nil
		}
	}
	// A phone may be stopped without warning seconds after each wake, so the first saves come sooner.
	if now := f.shelf.env.Now(); f.Whole() || now-f.savedAt > min(max((now-f.beganAt)/4, saveEvery/10), saveEvery) {
		f.Save()
	}
	return len(run.After), ok
}

// Save stores all that has come.
func (f *Filling) Save() {
	if len(f.tail) > 0 {
		f.save(f.Have, f.Next)
	}
}

func (f *Filling) save(have int, next wire.ChunkLink) {
	e, held := f.shelf.find(f.Blob)
	if f.cramped = f.cramped || !f.shelf.env.Store.Take(int64(len(f.tail))+ForTexts); !held || f.cramped || e.Whole() {
		return
	}
	e.Have, e.Next, f.savedAt = have, next, f.shelf.env.Now()
	f.shelf.env.Store.Put(e.place.pageKey(pagesFor(have)-1), f.tail[:len(f.tail):len(f.tail)])
	f.shelf.save(&e)
}

package shelf

import (
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/blob"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// The store keeps a page once. Until a blob is saved this device may have its only copy, so the shelf
// keeps a spare of each page for so long.

// ownFile is the size from which the store gives a row a file of its own.
const ownFile = 32 << 10

// spareKey names a row that no one fault takes along with the page. A short page might lie beside its spare,
// so that goes in a table which the store keeps twice.
func (p place) spareKey(page, size int) []byte {
	if size < ownFile {
		return p.key(tailRow)
	}
	return record.Numbered(record.Key(rows.PageTable, p[:]), 1<<32|uint64(page))
}

// RoomToMake is the room that so many bytes of a new blob take.
func RoomToMake(size int) int64 { return int64(size)*9/4 + int64(min(size, ownFile)) }

func (s *Shelf) eraseSpares(p place, pages int) {
	s.env.Store.Delete(p.key(tailRow))
	for page := range pages {
		s.env.Store.Delete(p.spareKey(page, blob.PageSize))
	}
}

// HoldToSend is Hold for a message that this device sends. Sent must come before Release.
func (s *Shelf) HoldToSend(b wire.Blob) {
	e := s.findOrPlace(b)
	e.holders++
	e.senders++
	s.save(&e)
}

// Sent follows a message that is saved, delivered or cancelled.
func (s *Shelf) Sent(b wire.Blob) {
	e, _ := s.find(b)
	if e.senders == 0 {
		return
	}
	if e.senders--; e.senders == 0 {
		s.eraseSpares(e.place, e.pages())
	}
	s.save(&e)
}

// spare stands in for a page that is missing. It writes only later, since it may be called during a Scan.
func (s *Shelf) spare(e *entry, page int) []byte {
	b, p := e.Blob, e.place
	data := s.env.Store.Get(p.spareKey(page, pageSize(b, page)))
	if data == nil {
		s.spoiled[b] = true
	}
	s.env.Host.After(0, func() {
		switch e, held := s.find(b); {
		case !held || e.place != p:
		case s.spoiled[b]:
			s.save(&e)
		case data != nil && s.env.Store.Take(int64(len(data))):
			s.env.Store.Put(p.pageKey(page), data)
		}
	})
	return data
}

// Sound reports whether a blob is whole, and reads all of it to be sure.
func (s *Shelf) Sound(b wire.Blob) bool {
	for page := range pagesFor(b.Chunks()) {
		if s.Page(b, page) == nil {
			return false
		}
	}
	return true
}

// Away reports whether a blob that was whole lacks only files, which somebody may yet put back.
func (s *Shelf) Away(b wire.Blob) bool {
	e, _ := s.find(b)
	if s.HasRow == nil || e.Whole() {
		return false
	}
	for page := range pagesFor(b.Chunks()) {
		if !s.HasRow(e.place.pageKey(page)) && !s.HasRow(e.place.spareKey(page, pageSize(b, page))) {
			return false
		}
	}
	return true
}

func pageSize(b wire.Blob, page int) int {
	return int(min(b.Size-int64(page)*blob.PageSize, blob.PageSize))
}

// NoteLost takes the keys of rows that the store has lost, so that their blobs do not pass for whole.
// A blob whose file was only away, and is no longer among them, becomes whole again.
func (s *Shelf) NoteLost(keys [][]byte) {
	lost := make(map[place][]int)
	for _, key := range keys {
		if key[0] == rows.PageTable && record.Number(key) < 1<<32 {
			lost[place(key[1:])] = append(lost[place(key[1:])], int(record.Number(key)))
		}
	}
	var setBack []*entry
	for key, e := range record.Values[entry](s.env.Store, []byte{rows.BlobTable, entryRow}, nil) {
		record.Read(key[2:], &e.Blob)
		for _, page := range lost[e.place] {
			s.Page(e.Blob, page)
		}
		if e.reached > 0 && !e.Whole() {
			setBack = append(setBack, e)
		}
	}
	for _, e := range setBack {
		if s.hasEveryPage(e) {
			e.Have = e.Blob.Chunks()
			s.save(e)
		}
	}
}

// hasEveryPage goes by the rows, whatever the entry says. Each was checked before it was stored.
func (s *Shelf) hasEveryPage(e *entry) bool {
	for page := range pagesFor(e.Blob.Chunks()) {
		size := pageSize(e.Blob, page)
		if len(s.env.Store.Get(e.place.pageKey(page))) != size && len(s.env.Store.Get(e.place.spareKey(page, size))) != size {
			return false
		}
	}
	return true
}

package shelf

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/blob"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A Draft is a blob that is being made. It holds the blob until it is closed, or the device stops.
type Draft struct {
	shelf  *Shelf
	place  place
	pages  int
	blob   wire.Blob // once it is finished
	closed bool
}

func (d *Draft) Code(c *wire.Coder) { wire.Int(c, &d.pages, wire.MaxBlob); d.blob.Code(c) }

func (d *Draft) save() { record.Put(d.shelf.env.Store, d.place.key(draftRow), d) }

// NewDraft stores nothing yet.
func (s *Shelf) NewDraft() *Draft {
	d := &Draft{shelf: s}
	s.env.Host.Random(d.place[:])
	return d
}

// Add stores the next page that a blob.Sealer has sealed, and keeps it.
func (d *Draft) Add(page []byte) {
	d.shelf.env.Store.Put(d.place.pageKey(d.pages), page)
	d.shelf.env.Store.Put(d.place.spareKey(d.pages, len(page)), page)
	d.pages++
	d.save()
}

// Finish puts the blob on the shelf.
func (d *Draft) Finish(sealed blob.Sealed) {
	if sealed.Blob.Size == 0 {
		return
	}
	var links []byte
	for _, link := range sealed.AfterPages {
		links = append(links, link[:]...)
	}
	d.shelf.env.Store.Put(d.place.key(linksRow), links)
	// A file of a byte or two may encrypt to the same blob as another, which its own key reads as well as ever.
	same, shared := d.shelf.find(sealed.Blob)
	if shared {
		d.shelf.erase(same.place, same.pages())
		d.shelf.eraseSpares(same.place, same.pages())
	}
	d.shelf.save(&entry{place: d.place, holders: same.holders + 1, senders: same.senders + 1, Cursor: blob.Cursor{Blob: sealed.Blob, Have: sealed.Blob.Chunks()}})
	d.blob = sealed.Blob
	d.save()
}

// Close leaves the blob to the messages that hold it by now, if any do.
func (d *Draft) Close() {
	if d.closed {
		return
	}
	d.closed = true
	d.shelf.env.Store.Delete(d.place.key(draftRow))
	if d.blob.Size > 0 {
		d.shelf.Sent(d.blob)
		d.shelf.Release(d.blob)
	} else {
		d.shelf.erase(d.place, d.pages)
		d.shelf.eraseSpares(d.place, d.pages)
	}
}

// Seal makes a blob of some data in one go. The draft must be closed.
func (s *Shelf) Seal(data []byte) (blob.Sealed, *Draft) {
	var key blob.Key
	s.env.Host.Random(key[:])
	sealer, d := blob.NewSealer(key), s.NewDraft()
	for plain := range slices.Chunk(data, blob.PageSize) {
		page := slices.Clone(plain)
		sealer.Seal(page)
		d.Add(page)
	}
	sealed := sealer.Finish()
	d.Finish(sealed)
	return sealed, d
}

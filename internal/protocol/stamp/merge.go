package stamp

import (
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A Closed is the book in a store that is not running.
type Closed struct {
	Store host.Store
	Table byte
}

// Has is Book.Has.
func (c Closed) Has(s wire.Stamp) bool { return (&Book{store: c.Store, table: c.Table}).Has(s) }

// Number is that of the book's last stamp.
func (c Closed) Number() uint64 { return c.head().number }

func (c Closed) head() (h head) {
	record.Get(c.Store, []byte{c.Table}, &h)
	return h
}

// Continues reports whether the book has every stamp of another one that has any.
func (c Closed) Continues(other Closed) bool {
	continues := other.Number() > 0
	record.Each(other.Store, other.Table, func(start, value []byte) {
		if len(start) == 0 {
			return
		}
		var ours, theirs startRow
		found := record.Get(c.Store, record.Key(c.Table, start), &ours)
		record.Read(value, &theirs)
		continues = continues && found && ours.number >= theirs.number
	})
	return continues
}

// SharesAStart reports whether two books stem from one store.
func (c Closed) SharesAStart(other Closed) (shares bool) {
	record.Each(other.Store, other.Table, func(start, _ []byte) {
		shares = shares || len(start) > 0 && c.Store.Get(record.Key(c.Table, start)) != nil
	})
	return shares
}

// Absorb makes the book continue another one too, for a store that now holds all that the other did.
func (c Closed) Absorb(other Closed) {
	record.Each(other.Store, other.Table, func(start, value []byte) {
		if len(start) == 0 {
			return
		}
		var ours, theirs startRow
		key := record.Key(c.Table, start)
		record.Get(c.Store, key, &ours)
		record.Read(value, &theirs)
		record.Put(c.Store, key, &startRow{max(ours.number, theirs.number), ours.rivalled || theirs.rivalled})
	})
	newer, older := c.head(), other.head()
	if older.number > newer.number {
		newer, older = older, newer
	}
	newer.reported = max(newer.reported, older.reported)
	record.Put(c.Store, []byte{c.Table}, &newer)
}

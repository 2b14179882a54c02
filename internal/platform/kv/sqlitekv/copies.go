package sqlitekv

import (
	"math/rand/v2"
	"slices"
)

// A CopyID names one copy of a store, such as a backup.
type CopyID uint64

// mostCopies is how many of its latest copies a store remembers.
const mostCopies = 256

// copies are those since which the store has lost nothing. Only they can be replaced by a new copy without a loss.
// A store that was emptied, or put back from before a copy, does not have that copy's id.
type copies struct {
	ids   []CopyID
	known bool // so the stored list is no news
}

// NameCopy returns the id for a Snapshot that is about to be taken.
func (db *DB) NameCopy() CopyID {
	id, r := CopyID(rand.Uint64()), &db.damage
	r.change(func(*Damage) {
		ids := append(r.copies.ids, id)
		r.copies.ids = ids[max(len(ids)-mostCopies, 0):]
	})
	return id
}

// Covers lists the copies whose every row the store still has, unless its caller has deleted or changed that.
func (db *DB) Covers() []CopyID {
	db.damage.mu.Lock()
	defer db.damage.mu.Unlock()
	return slices.Clone(db.damage.copies.ids)
}

func (r *damageRecord) forgetCopies() {
	r.change(func(*Damage) { r.copies = copies{known: true} })
}

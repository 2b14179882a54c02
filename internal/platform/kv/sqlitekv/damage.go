package sqlitekv

import (
	"encoding/json"
	"slices"
	"sync"
	"time"
)

// MostReported is how many lost keys a report lists.
const MostReported = 1000

var damageKey = append(slices.Clip(ownKeys), "damage"...)

// Damage is what a store has found wrong with its files, and gone on from.
type Damage struct {
	At      time.Time // of the latest; zero if there has been none
	Lost    [][]byte  // the keys of rows that are gone
	Unnamed bool      // other rows may be gone too
}

// Damage is kept in the store until ForgetDamage.
func (db *DB) Damage() Damage {
	db.damage.mu.Lock()
	defer db.damage.mu.Unlock()
	return db.damage.Damage
}

// NoteLost adds rows to the report that were lost before they reached this store.
func (db *DB) NoteLost(keys [][]byte, unnamed bool) { db.damage.noteLost(keys, unnamed) }

type damageRecord struct {
	mu sync.Mutex
	Damage
	copies          copies
	version, onDisk int
}

// damageRow is how a damageRecord is stored. It is one row, so that a loss and the end of the copies are committed together.
type damageRow struct {
	Damage
	Copies []CopyID `json:",omitempty"`
}

func (r *damageRecord) change(f func(*Damage)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f(&r.Damage)
	r.version++
}

func (r *damageRecord) noteMended() { r.noteLost(nil, false) }

func (r *damageRecord) noteLost(keys [][]byte, unnamed bool) {
	if len(keys) > 0 || unnamed {
		r.forgetCopies()
	}
	r.change(func(d *Damage) { d.add(Damage{time.Now(), keys, unnamed}) })
}

// noteAway is noteLost for a row that is met again and again, and must not renew the report each time.
func (r *damageRecord) noteAway(key []byte) {
	r.mu.Lock()
	_, named := slices.BinarySearchFunc(r.Lost, key, slices.Compare)
	covered := named || (r.Unnamed && len(r.Lost) == MostReported)
	r.mu.Unlock()
	if !covered {
		r.noteLost([][]byte{key}, false)
	} else if !named { // nothing shows that this one was away before
		r.forgetCopies()
	}
}

func (r *damageRecord) noteFound(key []byte) {
	r.change(func(d *Damage) {
		d.Lost = slices.DeleteFunc(slices.Clone(d.Lost), func(lost []byte) bool { return slices.Equal(lost, key) })
	})
}

func (d *Damage) add(more Damage) {
	if more.At.After(d.At) {
		d.At = more.At
	}
	d.Lost = slices.Concat(d.Lost, more.Lost)
	slices.SortFunc(d.Lost, slices.Compare)
	d.Lost = slices.CompactFunc(d.Lost, slices.Equal)
	d.Unnamed = d.Unnamed || more.Unnamed || len(d.Lost) > MostReported
	d.Lost = d.Lost[:min(len(d.Lost), MostReported)]
}

// unsaved returns the report as a row's value, or nil if the store has it.
func (r *damageRecord) unsaved() (report []byte, version int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.version != r.onDisk {
		report, _ = json.Marshal(damageRow{r.Damage, r.copies.ids})
	}
	return report, r.version
}

func (r *damageRecord) saved(version int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.onDisk = version
}

// loadDamage adds the stored report to what has been found since the store was opened.
func (db *DB) loadDamage() error {
	var stored damageRow
	err := db.find(damageKey, func(r row) error {
		json.Unmarshal(r.value, &stored)
		return nil
	})
	db.damage.mu.Lock()
	defer db.damage.mu.Unlock()
	db.damage.add(stored.Damage)
	if !db.damage.copies.known {
		db.damage.copies = copies{ids: stored.Copies, known: true}
	}
	return err
}

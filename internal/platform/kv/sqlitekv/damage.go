package sqlitekv

import (
	"encoding/json"
	"slices"
	"sync"
	"time"

	"github.com/ncruces/go-sqlite3"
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

// ForgetDamage starts the report afresh.
func (db *DB) ForgetDamage() { db.damage.change(func(d *Damage) { *d = Damage{} }) }

// NoteLost adds rows to the report that were lost before they reached this store.
func (db *DB) NoteLost(keys [][]byte, unnamed bool) { db.damage.noteLost(keys, unnamed) }

type damageRecord struct {
	mu sync.Mutex
	Damage
	version, onDisk int
}

func (r *damageRecord) change(f func(*Damage)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f(&r.Damage)
	r.version++
}

func (r *damageRecord) noteMended() { r.noteLost(nil, false) }

func (r *damageRecord) noteLost(keys [][]byte, unnamed bool) {
	r.change(func(d *Damage) { d.add(Damage{time.Now(), keys, unnamed}) })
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
		report, _ = json.Marshal(r.Damage)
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
	var stored Damage
	err := db.conn.query("SELECT value FROM rows WHERE key = ?", func(row *sqlite3.Stmt) bool {
		return json.Unmarshal(row.ColumnRawBlob(0), &stored) == nil
	}, damageKey)
	db.damage.mu.Lock()
	defer db.damage.mu.Unlock()
	db.damage.add(stored)
	return err
}

package world

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"
)

// ErrDisk is how a disk that is failing or full answers a write.
var ErrDisk = errors.New("the disk took no write")

// A Disk is what survives a crash: the synced part of a store, and a vault.
type Disk struct {
	Latency  time.Duration // of a usual commit
	Backlog  int           // bytes by which it seems to be behind, beyond the true ones
	Capacity int64
	Failing  bool // commits and saves fail

	FilesUnreadable, FilesUnwritable bool // faults of a relay's folder of blobs alone

	table map[string][]byte
	files map[string]file
	used  int64
	vault []byte
}

// NewDisk returns an empty disk.
func NewDisk() *Disk {
	return &Disk{Latency: 4 * time.Millisecond, Capacity: 1 << 40, table: make(map[string][]byte)}
}

// Clone returns a backup.
func (d *Disk) Clone() *Disk {
	backup := *d
	backup.FilesUnreadable, backup.FilesUnwritable = false, false
	backup.table, backup.files = maps.Clone(d.table), d.cloneFiles()
	return &backup
}

// Used is the size of the table's keys and values, and of the files.
func (d *Disk) Used() int64 { return d.used }

// Table is the synced keys and values. The caller must not change it.
func (d *Disk) Table() map[string][]byte { return d.table }

// Fill adds a row to a disk that no process has run on.
func (d *Disk) Fill(key, value []byte) {
	d.table[string(key)] = value
	d.used += int64(len(key) + len(value))
}

// Load and Save make a Disk a host.Vault.
func (d *Disk) Load() ([]byte, error) { return bytes.Clone(d.vault), nil }

func (d *Disk) Save(value []byte) error {
	if d.Failing {
		return ErrDisk
	}
	d.vault = bytes.Clone(value)
	return nil
}

// A write with a nil value is a deletion.
type write struct {
	key   string
	value []byte
}

func (d *Disk) apply(writes []write) {
	for _, w := range writes {
		d.used += d.growth(w)
		if w.value == nil {
			delete(d.table, w.key)
		} else {
			d.table[w.key] = w.value
		}
	}
}

func (d *Disk) growth(w write) (n int64) {
	if old := d.table[w.key]; old != nil {
		n -= int64(len(w.key) + len(old))
	}
	if w.value != nil {
		n += int64(len(w.key) + len(w.value))
	}
	return n
}

func (d *Disk) takes(writes []write) bool {
	var growth int64
	for _, w := range writes {
		growth += d.growth(w)
	}
	return !d.Failing && (growth <= 0 || d.used+growth <= d.Capacity)
}

// A Store is a host.Store on a Disk.
type Store struct {
	process *Process
	disk    *Disk
	table   map[string][]byte
	keys    []string // in order

	pending    []write
	sealed     []int // where in pending each callback's writes end
	waiting    []func()
	unsynced   int
	scanning   int
	touched    int // rows, in this turn
	committing bool
	lazy       *event
	failure    error
}

func openStore(p *Process) *Store {
	disk := p.node.Disk
	return &Store{process: p, disk: disk, table: maps.Clone(disk.table), keys: slices.Sorted(maps.Keys(disk.table))}
}

func (s *Store) touch() {
	s.touched++
	s.process.node.DearestTurn = max(s.process.node.DearestTurn, s.touched)
}

func (s *Store) Get(key []byte) []byte {
	s.touch()
	return s.table[string(key)]
}

func (s *Store) GetRun(keys [][]byte) (values [][]byte) {
	for _, key := range keys {
		values = append(values, s.Get(key))
	}
	return values
}

func (s *Store) Scan(prefix, from []byte, visit func(key, value []byte) bool) {
	s.scanning++
	defer func() { s.scanning-- }()
	first, _ := slices.BinarySearch(s.keys, max(string(prefix), string(from)))
	for _, key := range s.keys[first:] {
		s.touch()
		if !strings.HasPrefix(key, string(prefix)) || !visit([]byte(key), s.table[key]) {
			return
		}
	}
}

func (s *Store) Put(key, value []byte) {
	if len(key) == 0 || len(value) == 0 {
		panic("world: Put of an empty key or value")
	}
	if put := s.process.node.Put; put != nil {
		put(string(key))
	}
	s.write(write{string(key), slices.Clip(value)})
}

func (s *Store) Insert(key, value []byte) {
	if s.Get(key) != nil {
		panic("world: Insert of a key that is there")
	}
	s.Put(key, value)
}

func (s *Store) Delete(key []byte) { s.write(write{key: string(key)}) }

func (s *Store) write(w write) {
	s.touch()
	if s.scanning > 0 {
		panic("world: a write to the store during a Scan")
	}
	i, found := slices.BinarySearch(s.keys, w.key)
	if w.value != nil {
		s.table[w.key] = w.value
		if !found {
			s.keys = slices.Insert(s.keys, i, w.key)
		}
	} else if found {
		delete(s.table, w.key)
		s.keys = slices.Delete(s.keys, i, i+1)
	}
	s.pending = append(s.pending, w)
	s.unsynced += len(w.key) + len(w.value)
}

func (s *Store) Sync(done func()) { s.waiting = append(s.waiting, done) }
func (s *Store) Failing() error   { return s.failure }
func (s *Store) Room() int64      { return max(s.disk.Capacity-s.disk.used, 0) }
func (s *Store) Unsynced() int    { return s.unsynced + s.disk.Backlog }

// seal ends a callback, whose writes reach the disk together or not at all.
func (s *Store) seal() {
	if n := len(s.pending); n > 0 && (len(s.sealed) == 0 || s.sealed[len(s.sealed)-1] < n) {
		s.sealed = append(s.sealed, n)
	}
	switch {
	case s.committing:
	case len(s.waiting) > 0:
		s.commit()
	case len(s.pending) > 0 && s.lazy == nil:
		s.lazy = s.process.world.post(time.Second, s.process, s.commit)
	}
}

func (s *Store) commit() {
	if s.lazy != nil {
		s.lazy.Stop()
	}
	s.committing, s.lazy = true, nil
	writes, callbacks, waiters := len(s.pending), len(s.sealed), len(s.waiting)
	var took time.Duration
	if writes > 0 {
		took = s.process.world.latency(s.disk.Latency)
	}
	s.process.After(took, func() {
		if writes > 0 && !s.disk.takes(s.pending[:writes]) {
			s.failure = ErrDisk
			s.process.After(time.Second, s.commit)
			return
		}
		s.persist(s.pending[:writes])
		for _, w := range s.pending[:writes] {
			s.unsynced -= len(w.key) + len(w.value)
		}
		done := s.waiting[:waiters]
		s.pending, s.sealed, s.waiting = s.pending[writes:], s.sealed[callbacks:], s.waiting[waiters:]
		for i := range s.sealed {
			s.sealed[i] -= writes
		}
		s.committing, s.failure = false, nil
		for _, f := range done {
			f()
		}
	})
}

func (s *Store) persist(writes []write) {
	s.disk.apply(writes)
	if stored := s.process.node.Stored; stored != nil {
		for _, w := range writes {
			stored(w.key, w.value)
		}
	}
}

// crash loses the unsynced writes, or only those after some callback.
func (s *Store) crash() {
	if w := s.process.world; len(s.sealed) > 0 && w.OneIn(3) {
		if kept := s.pending[:s.sealed[w.IntN(len(s.sealed))]]; s.disk.takes(kept) {
			s.persist(kept)
		}
	}
}

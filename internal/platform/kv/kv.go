// Package kv is the real host.Store: a write-behind table over a Backend.
//
// Writes go to a table in memory, where reads find them at once. One goroutine takes that table
// between two turns of the loop, commits it with one sync, and answers the Syncs that waited for
// it. Whatever is written meanwhile forms the next commit, so batches grow with the load.
package kv

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
)

// ErrDamaged marks a backend's contents as no longer what was written.
var ErrDamaged = errors.New("the store is damaged")

// Damaged marks err as damage.
func Damaged(err error) error { return fmt.Errorf("%w: %w", ErrDamaged, err) }

// A Backend is an ordered table on disk. Reads may run alongside each other and one Commit, and may then
// see any of its writes, even if it fails.
type Backend interface {
	// Get returns a value that the caller may keep, or nil.
	Get(key []byte) ([]byte, error)
	// Scan visits the keys from from up to limit, exclusive and nil for none, until visit returns
	// false. Visit must not keep what it is given, nor call the backend.
	Scan(from, limit []byte, visit func(key, value []byte) bool) error
	// Commit applies all of the writes or none, and returns nil once they are synced. After an
	// error it is called again with the same keys at least. It may keep the keys and values.
	Commit(writes []Write) error
	// Room is about how many more bytes the disk can take.
	Room() int64
	Close() error
}

// A Holder is a Backend that takes room from the disk ahead of its commits, so that no other program can.
type Holder interface {
	// Cost is about the most room that a write takes.
	Cost(Write) int64
	// Hold keeps so many bytes in all for the commits to come, and reports whether it has them.
	Hold(bytes int64) bool
}

// A Write sets a key, or deletes it if Value is nil. Those of a commit have distinct keys, in any order.
type Write struct {
	Key, Value []byte
	Fresh      bool // the key had no value before, so a later deletion may just drop this write
}

// A Loop is the part of a live.Host that a store needs.
type Loop interface {
	Do(func()) bool
	Later(func())
	Fail(error)
}

// A Store is a host.Store.
type Store struct {
	loop    Loop
	backend Backend
	holder  Holder // the backend, or nil
	pace    Pace

	// The loop changes and scans these under mu, which only readers off the loop need.
	mu     sync.RWMutex
	open   *batch // takes writes
	sealed *batch // is being committed; empty between commits

	// The loop's.
	failing error
	room    int64
	roomAt  time.Time
	began   time.Time   // the last commit
	due     time.Time   // the next, or zero
	alarm   *time.Timer // rings then

	wake    chan struct{}
	closing chan struct{}
	closed  chan struct{}
	close   func() error
	broken  atomic.Bool // a read has failed, so later writes may rest on a wrong answer
}

var _ host.Store = (*Store)(nil)

// New returns a store that owns the backend.
func New(loop Loop, backend Backend) *Store { return NewPaced(loop, backend, Pace{}) }

// A Pace keeps the starts of commits apart. A sync costs the same CPU for one write as for hundreds, so a busy store
// saves a lot by waiting a little. A quiet one does not wait.
type Pace struct {
	Gap time.Duration
	// Longer, if set, is the gap while too few Syncs wait to be worth a commit. It is called on the loop.
	Longer func() time.Duration
}

// NewPaced is New for a store with a pace.
func NewPaced(loop Loop, backend Backend, pace Pace) *Store {
	s := &Store{loop: loop, backend: backend, pace: pace, open: new(batch), sealed: new(batch), began: time.Now().Add(-time.Hour)}
	s.holder, _ = backend.(Holder)
	s.wake, s.closing, s.closed = make(chan struct{}, 1), make(chan struct{}), make(chan struct{})
	s.close = sync.OnceValue(s.finish)
	s.alarm = time.AfterFunc(lazyDelay, s.hurry)
	go s.commitAll()
	return s
}

// Close commits what is left and closes the backend. Stop the host first.
func (s *Store) Close() error { return s.close() }

func (s *Store) fail(err error) {
	s.broken.Store(true)
	s.loop.Fail(err)
}

func (s *Store) getUncommitted(key []byte) (value []byte, found bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	value, found = s.open.Get(key)
	if found {
		return value, true
	}
	return s.sealed.Get(key)
}

// Get implements host.Store.
func (s *Store) Get(key []byte) []byte {
	if value, found := s.getUncommitted(key); found {
		return value
	}
	value, err := s.backend.Get(key)
	if err != nil {
		s.fail(err)
	}
	return value
}

// Put implements host.Store.
func (s *Store) Put(key, value []byte) { s.put(Write{Key: key, Value: value}) }

// Insert implements host.Store.
func (s *Store) Insert(key, value []byte) { s.put(Write{Key: key, Value: value, Fresh: true}) }

func (s *Store) put(w Write) {
	if len(w.Key) == 0 || len(w.Value) == 0 {
		panic("kv: empty key or value")
	}
	s.write(w)
}

// Delete implements host.Store.
func (s *Store) Delete(key []byte) { s.write(Write{Key: bytes.Clone(key)}) }

func (s *Store) write(w Write) {
	if s.open.empty() {
		s.commitBy(time.Now().Add(lazyDelay))
	}
	s.mu.Lock()
	s.open.Set(w)
	s.mu.Unlock()
	if s.holder != nil {
		s.open.cost += s.holder.Cost(w)
	}
	if s.open.size > lazyBytes {
		s.commitAfter(s.pace.Gap)
	}
}

// Sync implements host.Store.
func (s *Store) Sync(done func()) {
	switch {
	case !s.open.empty():
		s.open.waiters = append(s.open.waiters, done)
		s.commitAfter(s.pace.gapFor(len(s.open.waiters)))
	case !s.sealed.empty():
		s.sealed.waiters = append(s.sealed.waiters, done)
	default:
		s.loop.Later(done)
	}
}

// Failing implements host.Store.
func (s *Store) Failing() error { return s.failing }

// Unsynced implements host.Store.
func (s *Store) Unsynced() int { return s.open.size + s.sealed.size }

// Room implements host.Store. It asks the disk at most ten times a second.
func (s *Store) Room() int64 {
	if time.Since(s.roomAt) > time.Second/10 {
		s.room, s.roomAt = s.backend.Room(), time.Now()
	}
	return max(s.room-s.owed(), 0)
}

// owed is the room that is needed by what is not on disk yet.
func (s *Store) owed() int64 { return max(s.open.cost+s.sealed.cost, int64(s.Unsynced())) }

// Take implements host.Store.
func (s *Store) Take(bytes int64) bool {
	if s.Room() < bytes {
		return false
	}
	if s.holder == nil || s.holder.Hold(s.owed()+bytes) {
		return true
	}
	s.roomAt = time.Time{}
	return false
}

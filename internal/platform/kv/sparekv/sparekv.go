// Package sparekv keeps a range of a store's rows in a second file too, so that they outlive the loss of the first.
//
// The spare follows the store within a moment, and forgets what the store has deleted. One that cannot follow is
// destroyed, and made again when the disk allows. So a spare never holds up a commit, and never outlasts an erasure.
// One that the keys do not open is set aside instead (locked.go).
package sparekv

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"tideline.example/driftwood/internal/platform/box"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/kv"
	"tideline.example/driftwood/internal/platform/kv/sqlitekv"
)

const (
	// lag is how long the spare may be behind. It is less than the time for which the store's own log keeps a deleted row.
	lag = 2 * time.Second
	// retryAfter is the least time between two tries at making a spare.
	retryAfter = time.Minute
	// leftFree is the room that a spare leaves to the store.
	leftFree = 1 << 20
)

// ErrUnread reports a spare that a damaged store needs, and that cannot be read just now.
var ErrUnread = errors.New("the second copy cannot be read")

// Config says which rows are kept twice, and where.
type Config struct {
	From, Limit []byte // the keys, of which Limit is the first that is not kept
	// Mark names a row among those that is this package's own. It changes with every commit to them, so two files
	// that have the same mark have the same rows.
	Mark []byte

	StorePath, Path string
	Options         sqlitekv.Options // of the spare; they must name a Disk

	// Recover gives the store whatever it should have of a spare's rows, before that spare is replaced.
	Recover func(spare *sqlitekv.DB) error
}

// A Store is a kv.Backend with a spare.
type Store struct {
	*sqlitekv.DB
	config Config

	// following is held for any use of the spare, and is taken first.
	following sync.Mutex
	inStep    bool      // the spare lacks only the pending writes
	locked    bool      // the spare's place is taken by one that has yet to be set aside
	failedAt  time.Time // when one could last not be made
	closed    bool

	mu      sync.Mutex // held for all of a commit that the spare must follow
	pending map[string]kv.Write
	timer   *time.Timer // nil unless any are pending
}

// Open brings a store's spare into step. Damaged says that the store may have lost any row. If Open fails, the
// spare is as it was, and the caller still owns the store.
func Open(db *sqlitekv.DB, damaged bool, config Config) (*Store, error) {
	s := &Store{DB: db, config: config, pending: make(map[string]kv.Write)}
	mark, err := db.Get(config.Mark)
	if err != nil {
		return nil, err
	}
	compare := func(spare *sqlitekv.DB) error {
		theirs, err := spare.Get(config.Mark)
		s.inStep = err == nil && bytes.Equal(mark, theirs) && !damaged && spare.Damage().At.IsZero()
		if err != nil || s.inStep {
			return err
		}
		return config.Recover(spare)
	}
	if err = s.withSpare(compare); errors.Is(err, sqlitekv.ErrRestart) {
		return nil, err
	}
	// A spare that only cannot be used just now may have the last copy of what a damaged store has lost.
	if damaged && err != nil && !isOfNoUse(err) {
		return nil, fmt.Errorf("%w: %w", ErrUnread, err)
	}
	s.locked = errors.Is(err, sqlitekv.ErrLocked)
	recovered, err := s.recoverUnlocked()
	if err != nil {
		return nil, err
	}
	if err := s.follow(); errors.Is(err, sqlitekv.ErrRestart) {
		return nil, err
	}
	// They go last, so that a crash before the new spare is made has the next start make it.
	for _, path := range recovered {
		remove(config.Options.Disk, path)
	}
	return s, nil
}

// isOfNoUse reports an error with which a spare would fail again, whatever the state of the disk.
func isOfNoUse(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, kv.ErrDamaged) && !durable.Full(err)
}

func (s *Store) withSpare(use func(*sqlitekv.DB) error) error { return s.withFile(s.config.Path, use) }

// withFile has the file open only while it is used, since closing it erases what was deleted.
func (s *Store) withFile(path string, use func(*sqlitekv.DB) error) error {
	spare, err := sqlitekv.Open(path, s.config.Options)
	if err != nil {
		return err
	}
	return errors.Join(use(spare), spare.Close())
}

// Commit implements kv.Backend.
func (s *Store) Commit(writes []kv.Write) error {
	if !slices.ContainsFunc(writes, s.isKept) {
		return s.DB.Commit(writes)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	writes = append(slices.Clip(writes), kv.Write{Key: s.config.Mark, Value: []byte(rand.Text())})
	if err := s.DB.Commit(writes); err != nil {
		return err
	}
	for _, w := range writes {
		if s.isKept(w) {
			s.pending[string(w.Key)] = kv.Write{Key: w.Key, Value: w.Value}
		}
	}
	if s.timer == nil {
		s.timer = time.AfterFunc(lag, func() { s.follow() })
	}
	return nil
}

func (s *Store) isKept(w kv.Write) bool {
	return bytes.Compare(w.Key, s.config.From) >= 0 && bytes.Compare(w.Key, s.config.Limit) < 0
}

// Erase returns once nothing that was deleted before can be had from either file.
func (s *Store) Erase() error { return errors.Join(s.DB.Erase(), s.follow()) }

// ResealSpare is UseKeys and then Reseal, for the spare.
func (s *Store) ResealSpare(key box.Key, former []box.Key) error {
	s.following.Lock()
	defer s.following.Unlock()
	s.config.Options.Key, s.config.Options.FormerKeys = key, former
	if !s.inStep || s.closed {
		return nil // the next is made afresh
	}
	return s.withSpare((*sqlitekv.DB).Reseal)
}

// Close implements kv.Backend.
func (s *Store) Close() error {
	s.follow() // if that fails, the next Open finds the marks to differ
	s.following.Lock()
	defer s.following.Unlock()
	s.closed = true
	return s.DB.Close()
}

// follow returns nil once the spare has no row that the store lacks.
func (s *Store) follow() error {
	s.following.Lock()
	defer s.following.Unlock()
	if writes := s.takePending(); s.inStep && len(writes) > 0 {
		err := s.withSpare(func(spare *sqlitekv.DB) error {
			err := errors.Join(spare.Commit(writes), spare.Erase())
			s.inStep = spare.Damage().At.IsZero()
			return err
		})
		s.inStep = s.inStep && err == nil
	}
	if _, gone := os.Stat(s.config.StorePath); s.inStep || s.closed || gone != nil {
		return nil // without the store, the spare is either the last copy or has been wiped
	}
	if s.locked = s.locked && s.setAside() != nil; s.locked {
		return nil // it gives no row to whoever has the store's keys
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.failedAt) > retryAfter {
		rows, size, err := s.keptRows()
		if err != nil {
			return err
		}
		fill := func(spare *sqlitekv.DB) error { return spare.Commit(rows) }
		if s.inStep = s.hasRoom(size) && sqlitekv.Create(s.config.Path, s.config.Options, fill) == nil; s.inStep {
			clear(s.pending)
			return s.config.Options.Disk.SyncDir(filepath.Dir(s.config.Path))
		}
		s.failedAt = time.Now()
	}
	return remove(s.config.Options.Disk, s.config.Path)
}

func (s *Store) takePending() []kv.Write {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.timer != nil {
		s.timer.Stop()
		s.timer = nil
	}
	defer clear(s.pending)
	return slices.Collect(maps.Values(s.pending))
}

// keptRows also returns about the room that it takes to write them.
func (s *Store) keptRows() (rows []kv.Write, size int64, err error) {
	err = s.Scan(s.config.From, s.config.Limit, func(key, value []byte) bool {
		row := kv.Write{Key: bytes.Clone(key), Value: bytes.Clone(value)}
		rows, size = append(rows, row), size+s.Cost(row)
		return true
	})
	return rows, size, err
}

func (s *Store) hasRoom(size int64) bool {
	return s.config.Options.Disk.Free(filepath.Dir(s.config.Path)) >= size+leftFree
}

// Destroy removes a spare, whether or not there is one, and all that were set aside.
func Destroy(disk durable.Disk, path string) error {
	aside, err := listAside(path)
	for _, path := range append(aside, path) {
		err = errors.Join(err, remove(disk, path))
	}
	return err
}

func remove(disk durable.Disk, path string) (err error) {
	for _, name := range []string{path, path + sqlitekv.LogSuffix, path + ".new", path + ".new" + sqlitekv.LogSuffix} {
		if _, absent := os.Lstat(name); !errors.Is(absent, fs.ErrNotExist) {
			if failure := disk.Remove(name); !errors.Is(failure, fs.ErrNotExist) {
				err = errors.Join(err, failure, disk.SyncDir(filepath.Dir(path)))
			}
		}
	}
	return err
}

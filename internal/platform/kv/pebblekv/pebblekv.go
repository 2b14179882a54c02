// Package pebblekv keeps a relay's store in Pebble. Devices must not link it: Pebble is large.
//
// Most letters are deleted within a second, and a conversation's row is rewritten for each. So a
// commit is only appended to a log, and its rows stay in memory. Now and then a checkpoint gives
// Pebble those that are left, as sorted tables. Pebble's own log and memory tables are not used.
package pebblekv

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/kv"
)

const (
	cacheSize = 32 << 20

	// Pebble upgrades a store to this for good, so a newer library must not raise it by itself.
	pebbleFormat = pebble.FormatValueSeparation
)

// Options may be left zero.
type Options struct {
	FS  vfs.FS // nil: the real disk
	Log *slog.Logger
	// LossRow is a key that the store sets if it finds that it has lost its last commits, and is otherwise sound.
	LossRow []byte
	// ReadOnly leaves the files as they are, so that one which is missing can still be put back. Commits fail.
	ReadOnly bool
	// TrustLog is for a store that is only read, and is known to be no copy that broke off. Its log then counts as
	// whole unless it shows that it is not, as it does for a store that is opened for writing.
	TrustLog bool
	// Salvage is for a store that is only read, and may be damaged. It gives what can be read, and sets LossRow if that is not all.
	Salvage bool
}

// A DB is a kv.Backend. Keys from "\xff\xff\xff" on are its own.
type DB struct {
	dir      string
	fs       vfs.FS
	log      *slog.Logger
	lossRow  []byte
	readOnly bool
	trustLog bool
	salvage  bool
	holes    []hole // in order; only a store that is salvaged has any
	wentBack bool   // as it was last opened
	hadEnd   bool   // and whether it then had endKey
	ballast  ballast
	damage   atomic.Pointer[error] // the first that was found

	stopUpkeep  context.CancelFunc
	upkeep      sync.WaitGroup
	checkpoints uint64 // at the last look that upkeep took

	writing       sync.Mutex // held for a commit or a reopening, and to start a checkpoint
	commits       commitLog
	young         young
	checkpointing sync.WaitGroup
	dueAt         float64     // the share of its limits at which the next checkpoint starts
	hurried       atomic.Bool // the running checkpoint must not yield

	mu      sync.RWMutex // held exclusively only to reopen
	pebble  *pebble.DB   // nil after a failed reopening
	options *pebble.Options
	breaker atomic.Pointer[breaker]
}

// Open opens the store in dir, or starts one. Damage is a kv.ErrDamaged, and leaves the files as they are. On a full
// disk the store opens and can be read, and commits fail until there is room.
func Open(dir string, options Options) (*DB, error) {
	db := &DB{dir: dir, fs: options.FS, log: options.Log, lossRow: options.LossRow, readOnly: options.ReadOnly, trustLog: options.TrustLog || !options.ReadOnly, salvage: options.Salvage, dueAt: 1}
	if db.fs == nil {
		db.fs = vfs.Default
	}
	if db.log == nil {
		db.log = slog.New(slog.DiscardHandler)
	}
	if db.readOnly {
		db.fs = unlocked{db.fs}
	}
	db.ballast = ballast{fs: db.fs, dir: dir}
	if err := db.open(); err != nil {
		return nil, err
	}
	if err := db.breaker.Load().err(); isUnsupported(err) {
		db.closePebble()
		return nil, fmt.Errorf("the file system of %s cannot hold a store, so move it to another, such as ext4: %w", dir, err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	db.stopUpkeep = cancel
	if !db.readOnly {
		db.ballast.restore()
		db.upkeep.Go(func() { db.keepUp(ctx) })
	}
	return db, nil
}

// isUnsupported reports the ways in which a file system refuses a call that it will never allow.
func isUnsupported(err error) bool {
	return errors.Is(err, errors.ErrUnsupported) || errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EPERM)
}

func (db *DB) open() (err error) {
	defer func() {
		if r := recover(); r != nil { // Pebble trusts some of what its manifest says
			err = fmt.Errorf("%v", r)
		}
		if err != nil {
			err = db.classify(err)
			db.closePebble()
			db.breaker.Load().trial.undo(db.fs)
		}
	}()
	breaker := newBreaker(db.fs)
	db.breaker.Store(breaker)
	options := &pebble.Options{
		FS:                    breaker,
		FormatMajorVersion:    pebbleFormat,
		CacheSize:             cacheSize,
		DisableWAL:            true,
		ReadOnly:              db.readOnly,
		L0CompactionThreshold: 8,    // four checkpoints
		L0StopWritesThreshold: 1000, // checkpoints slow themselves
		MaxManifestFileSize:   4 << 20,
		MaxOpenFiles:          512,
		Logger:                logger{db.log},
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) { db.classify(info.Details) },
			// A compaction that cannot read would be tried again for ever, in silence. A failed write has tripped the breaker.
			BackgroundError: func(err error) {
				if errors.Is(err, syscall.EIO) && breaker.err() == nil {
					db.classify(err)
				}
			},
		},
	}
	options.TargetFileSizes[0] = 8 << 20
	for i := range options.Levels {
		level := &options.Levels[i]
		level.FilterPolicy = bloom.FilterPolicy(10)
		level.BlockSize = 8 << 10
		level.Compression = func() *sstable.CompressionProfile { return sstable.NoCompression } // mail is sealed
	}
	options.EnsureDefaults()
	db.options, db.young = options, young{}
	if db.pebble, err = pebble.Open(db.dir, options); err != nil {
		// Pebble has no value for this error, and it must not pass for damage and cost the mail.
		if strings.Contains(err.Error(), "unknown format major version") {
			return errNewerFormat
		}
		return err
	}
	defer breaker.opened.Store(true)
	return db.resume()
}

// classify tells damage, which it remembers, from trouble that leaves the files as they are, such
// as a lack of permission or of descriptors.
func (db *DB) classify(err error) error {
	var errno syscall.Errno
	switch {
	case err == nil, errors.Is(err, errNewerFormat):
		return err
	case pebble.IsCorruptionError(err):
	case errors.As(err, &errno) && errno != syscall.ENOENT && errno != syscall.EIO:
		return err
	}
	err = kv.Damaged(err)
	if !db.salvage {
		db.damage.CompareAndSwap(nil, &err)
	}
	return err
}

// Commit implements kv.Backend.
func (db *DB) Commit(writes []kv.Write) error {
	if db.readOnly {
		return pebble.ErrReadOnly
	}
	db.writing.Lock()
	defer db.writing.Unlock()
	if err := db.reopenIfTripped(); err != nil {
		return err
	}
	if damage := db.damage.Load(); damage != nil {
		return *damage
	}
	breaker := db.breaker.Load()
	if !breaker.change(func() error { return db.commits.append(writes) }) {
		if errors.Is(breaker.err(), durable.ErrGone) {
			return db.classify(breaker.err())
		}
		return breaker.err()
	}
	db.young.add(writes...)
	db.checkpointIfDue()
	return nil
}

// reopenIfTripped follows a failed write, once the disk takes writes again. What that write left
// on the disk is unknown, so it starts from the files, as after a crash.
func (db *DB) reopenIfTripped() error {
	cause := db.breaker.Load().err()
	if cause == nil || db.damage.Load() != nil {
		return nil
	}
	// A write that failed for want of the folder would never succeed.
	if err := db.commits.checkAnchors(); err != nil {
		return db.classify(err)
	}
	db.ballast.release(cause)
	if !db.ballast.diskWorks() {
		return cause
	}
	db.log.Warn("reopening the store after a failed write", "error", cause)
	db.mu.Lock()
	defer db.mu.Unlock()
	db.closePebble()
	if err := db.open(); err != nil {
		return err
	}
	if db.wentBack { // and its user believes in what is gone
		return db.classify(fmt.Errorf("the end of the log: %w", durable.ErrGone))
	}
	return db.breaker.Load().err()
}

// Room implements kv.Backend.
func (db *DB) Room() int64 {
	if db.breaker.Load().err() != nil {
		return 0
	}
	return db.ballast.room()
}

// Close implements kv.Backend.
func (db *DB) Close() error {
	db.stopUpkeep()
	db.upkeep.Wait()
	db.writing.Lock()
	defer db.writing.Unlock()
	db.mu.Lock()
	defer db.mu.Unlock()
	return db.closePebble()
}

func (db *DB) closePebble() error {
	// Every commit is synced already, and this cuts a long compaction short.
	db.breaker.Load().trip(pebble.ErrClosed)
	db.checkpointing.Wait()
	db.commits.close()
	p := db.pebble
	db.pebble = nil
	if p == nil {
		return nil
	}
	return p.Close()
}

// unlocked keeps Pebble from writing its lock file, so that a store can be read on a disk that is mounted read-only.
type unlocked struct{ vfs.FS }

func (unlocked) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

type logger struct{ log *slog.Logger }

func (logger) Infof(string, ...any) {}

// Errorf leaves out the arguments, which may quote keys and so name devices.
func (l logger) Errorf(format string, _ ...any) { l.log.Debug("pebble: " + format) }

// Fatalf is left for Pebble's own mistakes: neither damage nor a failed write reaches it.
func (logger) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }

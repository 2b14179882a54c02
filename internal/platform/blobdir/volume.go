package blobdir

import (
	"errors"
	"io/fs"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"tideline.example/driftwood/internal/platform/durable"
)

// ErrHangs is what a Volume makes of a call that does not return.
var ErrHangs = errors.New("the disk of attachments does not answer")

// measureWait is the longest that Room keeps the loop waiting.
const measureWait = 20 * time.Millisecond

// A Volume is a Dir whose disk may hang, or be exchanged for another under the same path. Either becomes an error.
type Volume struct {
	dir      Dir
	patience time.Duration

	overdue   atomic.Int64 // calls that have been given up, and still run
	measuring atomic.Bool
	room      atomic.Int64
	held      atomic.Pointer[durable.Held]
	named     atomic.Pointer[durable.Held] // the last whose own name has been synced
}

// NewVolume gives up on a call after patience.
func NewVolume(dir Dir, patience time.Duration) *Volume {
	v := &Volume{dir: dir, patience: patience}
	v.room.Store(math.MaxInt64)
	return v
}

// Path is the folder's.
func (v *Volume) Path() string { return v.dir.Path }

// Do runs something that touches the disk. After ErrHangs it may still be running, so its results must not be read.
func (v *Volume) Do(call func() error) error { return v.do(func(func()) error { return call() }) }

// do starts nothing while a call is overdue. So calls for one name never overlap, and few threads are stuck.
func (v *Volume) do(call func(progress func()) error) error {
	if v.overdue.Load() > 0 {
		return ErrHangs
	}
	done, limit := make(chan error, 1), time.NewTimer(v.patience)
	defer limit.Stop()
	go func() { done <- call(func() { limit.Reset(v.patience) }) }()
	select {
	case err := <-done:
		return err
	case <-limit.C:
		v.overdue.Add(1)
		go func() { <-done; v.overdue.Add(-1) }()
		return ErrHangs
	}
}

// Sizes implements host.Files.
func (v *Volume) Sizes() (map[string]int64, error) {
	var sizes map[string]int64
	if err := v.do(func(progress func()) (err error) { sizes, err = v.dir.sizes(progress); return err }); err != nil {
		return nil, err
	}
	return sizes, nil
}

// ReadAt implements host.Files.
func (v *Volume) ReadAt(name string, p []byte, offset int64) error {
	own := make([]byte, len(p))
	err := v.Do(func() error { return v.dir.ReadAt(name, own, offset) })
	if err == nil {
		copy(p, own)
	}
	return err
}

// WriteAt implements host.Files.
func (v *Volume) WriteAt(name string, p []byte, offset int64) error {
	own := slices.Clone(p)
	return v.Do(func() error { return v.dir.WriteAt(name, own, offset) })
}

// Sync implements host.Files. It fails in any folder but the one that is held, so no receipt rests on another.
func (v *Volume) Sync(name string) error {
	return v.Do(func() error {
		held := v.held.Load()
		err := v.dir.syncFile(name)
		if err == nil && (held == nil || held != v.named.Load()) {
			err = v.dir.syncOwnName()
		}
		if err == nil {
			err = v.check()
		}
		if err == nil {
			v.named.Store(held)
		}
		return err
	})
}

// Remove implements host.Files.
func (v *Volume) Remove(name string) error { return v.Do(func() error { return v.dir.Remove(name) }) }

// Room implements host.Files. If the disk is slow to say, the last measure stands.
func (v *Volume) Room() int64 {
	if !v.measuring.Swap(true) {
		measured := make(chan struct{})
		go func() {
			v.room.Store(v.dir.Room())
			v.measuring.Store(false)
			close(measured)
		}()
		select {
		case <-measured:
		case <-time.After(measureWait):
		}
	}
	return v.room.Load()
}

// Check returns durable.ErrGone once the path names another folder than when it was first found.
func (v *Volume) Check() error { return v.Do(v.check) }

// check has nothing to hold while there is no folder, and on a disk in memory.
func (v *Volume) check() error {
	if held := v.held.Load(); held != nil {
		return held.Check()
	}
	held, err := durable.Hold(v.dir.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil && !v.held.CompareAndSwap(nil, held) {
		held.Close()
		return v.check()
	}
	return err
}

// Release lets go of the folder that is held, if any. The next to be found at the path takes its place.
func (v *Volume) Release() {
	if held := v.held.Swap(nil); held != nil {
		held.Close()
	}
}

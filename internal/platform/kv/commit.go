package kv

import (
	"errors"
	"runtime"
	"time"

	"tideline.example/driftwood/internal/platform/durable"
)

const (
	// Writes that no Sync waits for are committed after this long, or when there are this many.
	lazyDelay = 500 * time.Millisecond
	lazyBytes = 1 << 20

	// So many Syncs are worth a commit.
	enoughWaiters = 32

	firstRetry = 50 * time.Millisecond
	lastRetry  = time.Second
)

func (p Pace) gapFor(waiters int) time.Duration {
	if p.Longer == nil || waiters >= enoughWaiters {
		return p.Gap
	}
	return max(p.Gap, p.Longer())
}

// commitAfter asks for a commit, once the last is so old.
func (s *Store) commitAfter(gap time.Duration) { s.commitBy(s.began.Add(gap)) }

// commitBy runs on the loop. The store's goroutine sleeps until then, since each waking costs as much as a message.
func (s *Store) commitBy(due time.Time) {
	if !s.due.IsZero() && !due.Before(s.due) {
		return
	}
	s.due = due
	if wait := time.Until(due); wait > 0 {
		s.alarm.Reset(wait)
	} else {
		s.hurry()
	}
}

// hurry asks for a commit now.
func (s *Store) hurry() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// commitAll is the store's goroutine.
func (s *Store) commitAll() {
	defer close(s.closed)
	var writes []Write
	retry := firstRetry
	var idle bool
	seal := func() { s.seal(); idle = s.sealed.empty() } // the loop may add waiters at any time after
	for await(s, s.wake) && s.loop.Do(seal) {
		if idle {
			continue
		}
		// A goroutine that is woken shares its processor's last time slice. The runtime's monitor would take each sync
		// for a hog, and then poll every 20 µs, which costs a tenth of a relay's CPU. Yielding starts a new slice.
		runtime.Gosched()
		s.mu.RLock()
		writes = s.sealed.AppendRows(writes[:0])
		s.mu.RUnlock()
		err := s.commit(writes)
		clear(writes)
		if errors.Is(err, ErrDamaged) || errors.Is(err, durable.ErrGone) {
			s.fail(err)
		}
		s.loop.Do(func() { s.settle(err) })
		if err == nil {
			retry = firstRetry
		} else if await(s, time.After(retry)) {
			retry = min(2*retry, lastRetry)
			s.hurry()
		}
	}
}

// await reports false if the store is closed first.
func await[T any](s *Store, c <-chan T) bool {
	select {
	case <-c:
		return true
	case <-s.closing:
		return false
	}
}

func (s *Store) commit(writes []Write) error {
	if s.broken.Load() {
		return errors.New("the last writes were dropped, because the store could not be read")
	}
	if len(writes) == 0 {
		return nil
	}
	return s.backend.Commit(writes)
}

// seal runs between callbacks, so none has its writes split over two commits.
func (s *Store) seal() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.sealed.empty() {
		s.sealed, s.open = s.open, s.sealed
	} else {
		s.sealed.absorb(s.open)
	}
	if !s.sealed.empty() {
		s.began = time.Now()
	}
	s.due = time.Time{}
	s.alarm.Stop()
	select {
	case <-s.wake:
	default:
	}
}

// settle takes a commit's outcome to the loop. This is where a write becomes saved: a crash
// before the backend's sync returned has answered no Sync for it.
func (s *Store) settle(err error) {
	s.failing = err
	if err != nil {
		return
	}
	for _, done := range s.sealed.waiters {
		s.loop.Later(done)
	}
	s.room -= int64(s.sealed.size)
	s.mu.Lock()
	s.sealed.reset()
	s.mu.Unlock()
	if s.holder != nil {
		s.roomAt = time.Time{}
		s.holder.Hold(s.owed())
	}
}

func (s *Store) finish() error {
	close(s.closing)
	<-s.closed
	if !s.loop.Do(s.seal) {
		s.seal()
	}
	var err error
	if !s.sealed.empty() {
		err = s.commit(s.sealed.AppendRows(nil))
	}
	if durable.ReadOnly(err) || durable.Full(err) {
		err = nil // none of it was confirmed, and what only read the store has not failed
	}
	return errors.Join(err, s.backend.Close())
}

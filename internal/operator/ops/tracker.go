package ops

import (
	"bytes"
	"errors"
	"sync"

	"tideline.example/driftwood/roster"
)

// A tracker keeps the newest verified roster that any relay has shown.
type tracker struct {
	mu        sync.Mutex
	bundle    *roster.Bundle
	changed   chan struct{} // closed when bundle is replaced
	accepted  []byte        // what brought bundle: hundreds of relays will send the same
	compact   []byte        // made when it is first needed
	fork      *roster.ForkError
	older     *roster.Bundle // the last that parseOlder read
	olderData []byte
}

func newTracker(b *roster.Bundle) *tracker {
	return &tracker{bundle: b, changed: make(chan struct{})}
}

func (t *tracker) current() (*roster.Bundle, <-chan struct{}) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.bundle, t.changed
}

func (t *tracker) newest() *roster.Bundle {
	b, _ := t.current()
	return b
}

// whole is the newest bundle in the compact form that stands alone.
func (t *tracker) whole() []byte {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.compact == nil {
		t.compact = t.bundle.Update(0)
	}
	return t.compact
}

// alarm is the evidence of two rosters under one version, until a newer roster answers it.
func (t *tracker) alarm() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.fork == nil {
		return nil
	}
	return t.fork
}

// offer returns nil if the tracker now holds this roster.
func (t *tracker) offer(data []byte) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.accepted != nil && bytes.Equal(data, t.accepted) {
		return nil
	}
	next, err := t.bundle.Advance(data)
	if fork, forked := errors.AsType[*roster.ForkError](err); forked {
		t.fork = fork
	}
	if errors.Is(err, roster.ErrHeld) {
		return nil
	} else if err != nil {
		return err
	}
	if t.fork != nil && t.fork.EndsAt(t.bundle, next) {
		t.fork = nil
	}
	close(t.changed)
	t.bundle, t.changed, t.accepted, t.compact = next, make(chan struct{}), bytes.Clone(data), nil
	return nil
}

// offerNewer offers a roster, which may be nil, if it outranks the one held.
func (t *tracker) offerNewer(b *roster.Bundle) {
	if b != nil && b.Rank() > t.newest().Rank() {
		t.offer(b.Bytes())
	}
}

// parseOlder returns the whole roster of this network that data holds, or nil.
func (t *tracker) parseOlder(data []byte) *roster.Bundle {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !bytes.Equal(data, t.olderData) {
		b, err := roster.Parse(data)
		if err != nil || b.Fingerprint() != t.bundle.Fingerprint() {
			return nil
		}
		t.older, t.olderData = b, bytes.Clone(data)
	}
	return t.older
}

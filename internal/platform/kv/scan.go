package kv

import (
	"bytes"
	"slices"
)

// A Source visits rows as Backend.Scan does.
type Source func(from, limit []byte, visit func(key, value []byte) bool) error

// A cursor reads in runs. They start short, since most scans want a key or two.
const (
	firstRun = 2
	lastRun  = 256
	runBytes = 256 << 10

	// A scan that goes further than one turn of a loop may is a start's, and likely to go much further.
	longScan  = 2500
	runsAhead = 4
)

// A cursor reads a source ahead, so that a visitor runs with no lock or transaction held. It keeps
// what the source gives it.
type cursor struct {
	source      Source
	from, limit []byte
	ahead       []Write
	run         int
	drained     bool
	err         error
}

// more reports whether there is a row ahead.
func (c *cursor) more() bool {
	if len(c.ahead) > 0 || c.drained {
		return len(c.ahead) > 0
	}
	c.run, c.drained = min(max(4*c.run, firstRun), lastRun), true
	size := 0
	c.err = c.source(c.from, c.limit, func(key, value []byte) bool {
		c.ahead = append(c.ahead, Write{Key: key, Value: value})
		size += len(value)
		c.drained = len(c.ahead) < c.run && size < runBytes
		return c.drained
	})
	if c.err != nil {
		c.ahead, c.drained = nil, true
	} else if !c.drained {
		c.from = append(slices.Clip(c.ahead[len(c.ahead)-1].Key), 0)
	}
	return len(c.ahead) > 0
}

func (c *cursor) take() Write {
	row := c.ahead[0]
	c.ahead = c.ahead[1:]
	return row
}

// Under lays a table's rows over those of s. A nil value there is a deletion.
func (s Source) Under(table Source) Source {
	return func(from, limit []byte, visit func(key, value []byte) bool) error {
		newer, wanted := cursor{source: table, from: from, limit: limit}, true
		// upTo visits the newer rows as far as key, nil for all, and reports whether it is among them.
		upTo := func(key []byte) (hidden bool) {
			for wanted && !hidden && newer.more() && (key == nil || bytes.Compare(newer.ahead[0].Key, key) <= 0) {
				row := newer.take()
				hidden, wanted = bytes.Equal(row.Key, key), row.Value == nil || visit(row.Key, row.Value)
			}
			return hidden
		}
		err := s(from, limit, func(key, value []byte) bool {
			if !upTo(key) && wanted {
				wanted = visit(key, value)
			}
			return wanted
		})
		if err != nil {
			return err
		}
		upTo(nil)
		return newer.err
	}
}

func (s *Store) scanBatch(b *batch) Source {
	return func(from, limit []byte, visit func(key, value []byte) bool) error {
		s.mu.Lock()
		defer s.mu.Unlock()
		return b.Scan(from, limit, visit)
	}
}

func (s *Store) copyBackend(from, limit []byte, visit func(key, value []byte) bool) error {
	return s.backend.Scan(from, limit, func(key, value []byte) bool {
		both := slices.Concat(key, value)
		return visit(both[:len(key):len(key)], both[len(key):])
	})
}

func (s *Store) scanBackend(from, limit []byte, visit func(key, value []byte) bool) error {
	c := cursor{source: s.copyBackend, from: from, limit: limit}
	for visited := 0; c.more(); visited++ {
		if visited == longScan {
			return c.visitRest(visit)
		}
		if row := c.take(); !visit(row.Key, row.Value) {
			break
		}
	}
	return c.err
}

// visitRest reads on another core while the visitor works. The reading has ended when it returns.
func (c *cursor) visitRest(visit func(key, value []byte) bool) error {
	runs, unwanted := make(chan []Write, runsAhead), make(chan struct{})
	go func() {
		defer close(runs)
		for ; c.more(); c.ahead = make([]Write, 0, lastRun) {
			select {
			case runs <- c.ahead:
			case <-unwanted:
				return
			}
		}
	}()
	defer func() {
		close(unwanted)
		for range runs {
		}
	}()
	for run := range runs {
		for _, row := range run {
			if !visit(row.Key, row.Value) {
				return nil
			}
		}
	}
	return c.err
}

// Scan implements host.Store. A commit may land meanwhile, but the sealed batch hides it.
func (s *Store) Scan(prefix, from []byte, visit func(key, value []byte) bool) {
	if bytes.Compare(from, prefix) < 0 {
		from = prefix
	}
	limit := prefixEnd(prefix)
	if limit != nil && bytes.Compare(from, limit) >= 0 || s.broken.Load() {
		return
	}
	rows := Source(s.scanBackend)
	for _, b := range []*batch{s.sealed, s.open} {
		if !b.empty() {
			rows = rows.Under(s.scanBatch(b))
		}
	}
	if err := rows(from, limit, visit); err != nil {
		s.fail(err)
	}
}

// prefixEnd is the first key above all that have the prefix, or nil if there is none.
func prefixEnd(prefix []byte) []byte {
	for i := len(prefix) - 1; i >= 0; i-- {
		if prefix[i] != 0xff {
			return append(prefix[:i:i], prefix[i]+1)
		}
	}
	return nil
}

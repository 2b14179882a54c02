// Package merge joins two stores of one relay: its present one, and one that it ran on at another
// time, such as while its disk was away. Each may hold mail that the relay has given receipts for (rule 22).
//
// Every step leaves a store that a relay can load, and may be repeated after a crash.
package merge

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/relay/blobstore"
	"tideline.example/driftwood/internal/relay/cards"
	"tideline.example/driftwood/internal/relay/claims"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/stamps"
	"tideline.example/driftwood/roster"
)

// A Disk is all that a relay which is not running has stored in one place.
type Disk struct {
	Store host.Store
	Files host.Files // nil if the caller merges those itself
}

// A Merge adds all that one disk holds to another. It does not change the first.
type Merge struct {
	into, from Disk
	note       stamps.Note
	fromIsNew  bool // its rows win where both have one

	passes []Pass
	next   []byte // the key at which the first pass goes on
}

// A Pass visits the source's rows that have a prefix.
type Pass struct {
	Prefix []byte
	Take   func(key, value []byte)
}

const (
	rowsAStep  = 1024
	bytesAStep = 4 << 20
)

// New refuses disks of two networks or formats, and merges the files. The note is the relay's last.
func New(into, from Disk, note stamps.Note) (*Merge, error) {
	if !node.CanRead(into.Store) || !node.CanRead(from.Store) {
		return nil, errors.New("the two stores have different formats: use a newer Driftwood")
	}
	m, err := Converting(into, from, note)
	if err != nil {
		return nil, err
	}
	if err := node.Claim(into.Store); err != nil {
		return nil, err
	}
	// A letter needs its sender's card, and a claim its letter.
	m.passes = []Pass{{nil, m.TakePlainRow}}
	for _, table := range mailbox.Tables {
		m.passes = append(m.passes, Pass{[]byte{table}, m.takeMailRow})
	}
	m.passes = append(m.passes, Pass{[]byte{node.ClaimTable}, m.takeClaim})
	if from.Files == nil {
		return m, nil
	}
	return m, blobstore.MergeFiles(into.Files, from.Files)
}

// Converting is a Merge with no passes yet, for a source in another format.
func Converting(into, from Disk, note stamps.Note) (*Merge, error) {
	if differ(into, from, node.NetworkTable) {
		return nil, fmt.Errorf("%w than one of its two stores: put this relay's own disk in its place", roster.ErrOtherNetwork)
	}
	return &Merge{into: into, from: from, note: note, fromIsNew: stamps.RanLater(from.Store, into.Store)}, nil
}

// Add has the merge make more passes.
func (m *Merge) Add(passes ...Pass) { m.passes = append(m.passes, passes...) }

func differ(one, other Disk, key byte) bool {
	ours, theirs := one.Store.Get([]byte{key}), other.Store.Get([]byte{key})
	return ours != nil && theirs != nil && !bytes.Equal(ours, theirs)
}

// Step writes a few megabytes at most, and the caller should sync between two. Once it reports that
// it is done, and that is synced, the source can go.
func (m *Merge) Step() (done bool) {
	if len(m.passes) == 0 {
		cards.MergeFilling(m.into.Store, m.from.Store)
		stamps.Merge(m.into.Store, m.from.Store, m.note)
		return true
	}
	pass, start, rows := m.passes[0], m.next, 0
	m.next = nil
	full := m.into.Store.Unsynced() + bytesAStep
	m.from.Store.Scan(pass.Prefix, start, func(key, value []byte) bool {
		if rows == rowsAStep || m.into.Store.Unsynced() > full {
			m.next = key
			return false
		}
		rows++
		pass.Take(key, value)
		return true
	})
	if m.next == nil {
		m.passes = m.passes[1:]
	}
	return false
}

const formatRow = 0

// ownRules lists the tables in which one row cannot just replace another. Staged blobs are
// promised to nobody, and are left behind.
var ownRules = append([]byte{formatRow, node.ClaimTable, node.StageTable, node.StartTable, node.LossTable, node.FillingTable}, mailbox.Tables...)

// TakePlainRow copies a row unless its table has rules of its own. The later store's row wins.
func (m *Merge) TakePlainRow(key, value []byte) {
	if !slices.Contains(ownRules, key[0]) && (m.fromIsNew || m.into.Store.Get(key) == nil) {
		m.into.Store.Put(key, value)
	}
}

func (m *Merge) takeMailRow(key, value []byte) {
	mailbox.MergeRow(m.into.Store, m.from.Store, key, value)
}

func (m *Merge) takeClaim(key, value []byte) { claims.MergeRow(m.into.Store, m.from.Store, key, value) }

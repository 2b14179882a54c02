package pebblekv

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tideline.example/driftwood/internal/platform/durable"
)

// Verify reads all of a closed store, so that a doubt about it can be settled before it is given up. It changes nothing.
func Verify(dir string, options Options) error {
	options.ReadOnly, options.TrustLog = true, true
	dropCaches(cmp.Or(options.FS, vfs.Default), dir)
	db, err := Open(dir, options)
	if err != nil {
		return err
	}
	defer db.Close()
	if err := db.Scan(nil, nil, func(_, _ []byte) bool { return true }); err != nil {
		return err
	}
	// A scan skips filters and rows that newer ones hide, and a bad sector may lie under those.
	return db.use(func(p *pebble.DB) error {
		tables, err := tableNames(p)
		for _, name := range tables {
			err = errors.Join(err, readThrough(db.fs, db.fs.PathJoin(dir, name)))
		}
		return err
	})
}

// dropCaches keeps the system from giving the same wrong bytes again, or right ones that the disk has lost.
func dropCaches(disk vfs.FS, dir string) {
	names, _ := disk.List(dir)
	for _, name := range names {
		if file, err := disk.Open(disk.PathJoin(dir, name)); err == nil {
			durable.DropCache(file)
			file.Close()
		}
	}
}

func readThrough(disk vfs.FS, path string) error {
	file, err := disk.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // a compaction has replaced it
	} else if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.Copy(io.Discard, io.NewSectionReader(file, 0, 1<<62))
	return err
}

func tableNames(p *pebble.DB) (names []string, err error) {
	levels, err := p.SSTables()
	for _, table := range slices.Concat(levels...) {
		names = append(names, table.BackingSSTNum.String()+tableFile)
	}
	return names, err
}

// checkFiles finds files that were removed under the open store, which would go on working until
// its next start. The caller holds db.writing.
func (db *DB) checkFiles() {
	if db.breaker.Load().err() != nil {
		return // some files are only in memory
	}
	db.use(func(p *pebble.DB) error {
		if err := db.commits.checkAnchors(); err != nil {
			return err
		}
		// Pebble replaces files meanwhile, so one counts as gone only if two listings lack it.
		before, _ := tableNames(p)
		first, firstErr := db.fs.List(db.dir)
		second, secondErr := db.fs.List(db.dir)
		after, _ := tableNames(p)
		listed := slices.Concat(first, second)
		if firstErr != nil || secondErr != nil || db.breaker.Load().err() != nil {
			return nil
		}
		missing := setOf(before)
		for _, name := range listed {
			delete(missing, name)
		}
		if at := slices.IndexFunc(after, func(name string) bool { return missing[name] }); at >= 0 {
			return fmt.Errorf("%s: %w", db.fs.PathJoin(db.dir, after[at]), durable.ErrGone)
		}
		for _, prefix := range []string{"MANIFEST-", "marker.manifest."} {
			if !slices.ContainsFunc(listed, func(name string) bool { return strings.HasPrefix(name, prefix) }) {
				return fmt.Errorf("%s*: %w", db.fs.PathJoin(db.dir, prefix), durable.ErrGone)
			}
		}
		return nil
	})
}

func (l *commitLog) checkAnchors() error {
	for i := range l.files {
		if err := l.files[i].anchor.Check(); errors.Is(err, durable.ErrGone) {
			return err
		}
	}
	return nil
}

func setOf(names []string) map[string]bool {
	set := make(map[string]bool, len(names))
	for _, name := range names {
		set[name] = true
	}
	return set
}

// Damage is the first damage that was found, if any. An idle store finds some by itself.
func (db *DB) Damage() error {
	if damage := db.damage.Load(); damage != nil {
		return *damage
	}
	return nil
}

// A rereadFile hides a read that fails only for a moment.
type rereadFile struct{ vfs.File }

func (f rereadFile) ReadAt(p []byte, offset int64) (int, error) {
	return durable.ReadAt(f.File, p, offset)
}

package sqlitekv

import (
	"encoding/hex"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"tideline.example/driftwood/internal/platform/durable"
)

// AsideDir is the folder within BulkDir for files that may belong to a main file which is only away. No
// store erases what is in it, and each takes back from it the files that its rows name.
const AsideDir = "replaced"

// SetBulkAside comes before another main file takes a store's place.
func SetBulkAside(disk durable.Disk, bulkDir string) error {
	names, err := bulkNames(bulkDir)
	if err != nil {
		return err
	}
	return moveBulk(disk, bulkDir, filepath.Join(bulkDir, AsideDir), names)
}

// bulkNames lists the bulk files in a folder, which may have other things too, or not be there.
func bulkNames(dir string) (names []string, err error) {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if fileNamed(entry.Name()) != nil {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// fileNamed is what a row calls a bulk file or its twin. It is nil for any other name.
func fileNamed(name string) []byte {
	if file, err := hex.DecodeString(strings.TrimSuffix(name, twinSuffix)); err == nil && len(file) > 0 {
		return file
	}
	return nil
}

func moveBulk(disk durable.Disk, from, to string, names []string) error {
	if len(names) == 0 {
		return nil
	}
	if err := durable.EnsureDir(disk, to); err != nil {
		return err
	}
	for _, name := range names {
		if err := disk.Rename(filepath.Join(from, name), filepath.Join(to, name)); err != nil {
			return err
		}
	}
	return errors.Join(disk.SyncDir(to), disk.SyncDir(from))
}

// sortBulk tells the files in a folder that a row names from those that none does. It leaves out any that it cannot tell.
func sortBulk(dir string, isNamed func(file []byte) (bool, error)) (named, unnamed []string) {
	names, _ := bulkNames(dir)
	for _, name := range names {
		if is, err := isNamed(fileNamed(name)); is {
			named = append(named, name)
		} else if err == nil {
			unnamed = append(unnamed, name)
		}
	}
	return named, unnamed
}

// reclaimBulk may fail, and those files are then away until the next start. The caller holds db.mu, or is alone.
func (db *DB) reclaimBulk() {
	if db.BulkDir == "" {
		return
	}
	aside := filepath.Join(db.BulkDir, AsideDir)
	named, unnamed := sortBulk(aside, db.names)
	var lacking []string
	for _, name := range named {
		if _, err := os.Lstat(filepath.Join(db.BulkDir, name)); err == nil {
			db.Disk.Remove(filepath.Join(aside, name)) // a backup has brought the same file
		} else {
			lacking = append(lacking, name)
		}
	}
	if moveBulk(db.Disk, aside, db.BulkDir, lacking) == nil && len(named) > 0 && len(unnamed) == 0 {
		db.Disk.Remove(aside)
	}
}

package devicedir

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/kv/sqlitekv"
)

// lineageEntry tells which earlier backups a backup makes needless. Releases up to 3.0.0 wrote none.
const lineageEntry = "lineage"

type lineage struct {
	ID     sqlitekv.CopyID
	Covers []sqlitekv.CopyID
}

func (b *Backup) lineage() (l lineage, known bool) {
	data, err := b.small(lineageEntry)
	known = err == nil && json.Unmarshal(data, &l) == nil
	return l, known
}

// covers reports whether the device is known to have lost nothing between an earlier backup and this one.
func (b *Backup) covers(earlier *Backup) bool {
	own, _ := b.lineage()
	other, known := earlier.lineage()
	// A store that takes no writes cannot list its backups, but it does not change either.
	return known && slices.Contains(own.Covers, other.ID) || maps.Equal(b.mailSums(), earlier.mailSums())
}

func (b *Backup) mailSums() map[string]uint32 {
	sums := make(map[string]uint32)
	for _, entry := range b.entries {
		if entry.isMail() {
			sums[entry.name] = entry.sum
		}
	}
	return sums
}

// SaveBackup has write fill a draft, and puts that at path only once it is on disk and reads back. The
// secret is the backup's, if the caller knows it. A link at path is followed. An earlier backup there
// that may hold mail which this one lacks gets another name, which is returned.
func SaveBackup(path string, secret Secret, write func(draft *os.File) error) (kept string, err error) {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	// A draft has the keys and the mail. One that a crash leaves is in plain sight, and goes at the next backup.
	dir, prefix := filepath.Dir(path), filepath.Base(path)+".unfinished-"
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), prefix) {
			os.Remove(filepath.Join(dir, entry.Name()))
		}
	}
	draft, err := os.CreateTemp(dir, prefix+"*")
	if err != nil {
		return "", err
	}
	defer os.Remove(draft.Name())
	err = write(draft)
	if err == nil {
		err = draft.Sync()
	}
	if err = errors.Join(err, draft.Close()); err != nil {
		return "", err
	}
	err = WithBackup(draft.Name(), func(b *Backup) (err error) {
		if err = b.readBack(secret); err == nil {
			kept, err = b.keepEarlier(path)
		}
		return err
	})
	if err != nil {
		return "", err
	}
	return kept, durable.Rename(draft.Name(), path)
}

func (b *Backup) readBack(secret Secret) error {
	if secret.protection() != Unprotected || b.record.Protection == Unprotected {
		if _, _, err := b.unlock(secret); err != nil {
			return err
		}
	}
	return errors.Join(b.unlisted, b.check(func(entry) bool { return true }))
}

// keepEarlier renames the file at a path, unless this backup covers it.
func (b *Backup) keepEarlier(path string) (kept string, err error) {
	info, err := os.Stat(path)
	if err != nil || info.Size() == 0 {
		return "", unlessAbsent(err)
	}
	covered := false // one that cannot be read is kept
	WithBackup(path, func(earlier *Backup) error {
		covered = b.covers(earlier)
		return nil
	})
	if covered {
		return "", nil
	}
	for n := 1; ; n++ {
		kept = fmt.Sprintf("%s.kept-%d", path, n)
		if _, err := os.Lstat(kept); errors.Is(err, fs.ErrNotExist) {
			return kept, durable.Rename(path, kept)
		} else if err != nil {
			return "", err
		}
	}
}

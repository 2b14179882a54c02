package sparekv

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"tideline.example/driftwood/internal/platform/kv/sqlitekv"
)

// A spare that the keys do not open may have the only copy of its rows, under a key that is only away. So it
// gets another name, and every start tries it again.
const lockedInfix = ".locked-"

// setAside moves the log first, or the next spare would empty it.
func (s *Store) setAside() error {
	disk, from := s.config.Options.Disk, s.config.Path
	to := from + lockedInfix + rand.Text()[:8]
	for _, suffix := range []string{sqlitekv.LogSuffix, ""} {
		if err := disk.Rename(from+suffix, to+suffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return disk.SyncDir(filepath.Dir(from))
}

// listAside returns the path of each spare that was set aside, also if only its log is there.
func listAside(path string) (aside []string, err error) {
	dir, listed := filepath.Dir(path), make(map[string]bool)
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		name := strings.TrimSuffix(entry.Name(), sqlitekv.LogSuffix)
		if strings.HasPrefix(name, filepath.Base(path)+lockedInfix) && !listed[name] {
			aside, listed[name] = append(aside, filepath.Join(dir, name)), true
		}
	}
	return aside, err
}

// recoverUnlocked gives the store the rows of those that open now, and returns their paths. Any other stays as it is.
func (s *Store) recoverUnlocked() (recovered []string, err error) {
	aside, _ := listAside(s.config.Path)
	for _, path := range aside {
		if err := s.withFile(path, s.config.Recover); err == nil {
			recovered, s.inStep = append(recovered, path), false
		} else if errors.Is(err, sqlitekv.ErrRestart) {
			return nil, err
		}
	}
	return recovered, nil
}

package signer

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/roster"
)

// spares/ has a .relay file for each spare that was noted by hand. A plan's spares are in a folder
// named by its version, and count only while the log has that, so they are discarded with it.
// KEY.forgotten keeps a later plan from noting a suspect server again.

const forgottenSuffix = ".forgotten"

func (s *Signer) sparesDir() string { return filepath.Join(s.dir, sparesName) }

func (s *Signer) plannedDir(version uint64) string {
	return filepath.Join(s.sparesDir(), strconv.FormatUint(version, 10))
}

// plans returns the versions that have a folder of spares, oldest first.
func (s *Signer) plans() (logged, void []uint64, err error) {
	entries, err := readDirIfAny(s.sparesDir())
	if err != nil {
		return nil, nil, err
	}
	versions, err := s.log.versions()
	for _, entry := range entries {
		switch version, err := strconv.ParseUint(entry.Name(), 10, 64); {
		case err != nil:
		case slices.Contains(versions, version):
			logged = append(logged, version)
		default:
			void = append(void, version)
		}
	}
	slices.Sort(logged)
	return logged, void, err
}

// noteDirs lists the folders of notes. A later one's note takes the place of an earlier one's.
func (s *Signer) noteDirs() ([]string, error) {
	logged, _, err := s.plans()
	dirs := []string{s.sparesDir()}
	for _, version := range logged {
		dirs = append(dirs, s.plannedDir(version))
	}
	return dirs, err
}

// dropPlannedSpares removes the spares of plans that are not in the log, before another roster
// can take the version.
func (s *Signer) dropPlannedSpares() error {
	_, void, err := s.plans()
	for _, version := range void {
		err = errors.Join(err, os.RemoveAll(s.plannedDir(version)), durable.SyncDir(s.sparesDir()))
	}
	return err
}

// noted returns the newest note under each name, in order of name. A damaged one costs only its own spare.
func (s *Signer) noted() (spares []roster.Relay, damaged map[string]error, err error) {
	dirs, err := s.noteDirs()
	if err != nil {
		return nil, nil, err
	}
	damaged = make(map[string]error)
	for _, dir := range dirs {
		entries, err := readDirIfAny(dir)
		if err != nil {
			return nil, nil, err
		}
		for _, entry := range entries {
			name, isNote := strings.CutSuffix(entry.Name(), ".relay")
			if !isNote || strings.HasPrefix(entry.Name(), ".") {
				continue
			}
			spare, err := cli.ReadAs(filepath.Join(dir, entry.Name()), MaxPlan, ParseRelay)
			if err != nil {
				spares, damaged[name] = slices.DeleteFunc(spares, named(name)), err
				continue
			}
			delete(damaged, spare.Name)
			spares = append(slices.DeleteFunc(spares, named(spare.Name)), spare)
		}
	}
	slices.SortFunc(spares, func(a, b roster.Relay) int { return strings.Compare(a.Name, b.Name) })
	return spares, damaged, nil
}

// DamagedSpares has a warning for each note that cannot be read.
func (s *Signer) DamagedSpares() (warnings []string) {
	_, damaged, _ := s.noted()
	for _, name := range slices.Sorted(maps.Keys(damaged)) {
		warnings = append(warnings, fmt.Sprintf("Spare %s is left out, so note it again or forget it: %v", name, damaged[name]))
	}
	return warnings
}

func writeSpares(dir string, spares []roster.Relay) error {
	for _, spare := range spares {
		file, err := toml.Marshal(spare)
		if err == nil {
			err = durable.MkdirAll(dir)
		}
		if err == nil {
			err = durable.WriteFile(filepath.Join(dir, spare.Name+".relay"), file, 0o600)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// removeNotes goes oldest first, so that a crash uncovers no earlier note.
func removeNotes(dirs []string, name string) error {
	for _, dir := range dirs {
		if err := removeIfAny(filepath.Join(dir, name+".relay")); err != nil {
			return err
		}
	}
	return nil
}

func (s *Signer) forgottenPath(key roster.Key) string {
	return filepath.Join(s.sparesDir(), key.String()+forgottenSuffix)
}

// forgottenKeys lists those that this folder was told to forget.
func (s *Signer) forgottenKeys() (starts []roster.KeyStart, err error) {
	entries, err := readDirIfAny(s.sparesDir())
	for _, entry := range entries {
		if name, found := strings.CutSuffix(entry.Name(), forgottenSuffix); found {
			if key, err := roster.ParseKey(name); err == nil {
				starts = append(starts, key.Start())
			}
		}
	}
	return starts, err
}

// forgot reports whether a spare was given up, here or at an earlier signer.
func (d *drafter) forgot(key roster.Key) bool {
	return slices.Contains(d.forgotten, key.Start()) || slices.Contains(d.lastRoster().FormerSpares, key.Start())
}

// formerSpares is the next roster's list. Once that is full, only the folder remembers more.
func (d *drafter) formerSpares() []roster.KeyStart {
	list := slices.Clone(d.lastRoster().FormerSpares)
	for _, start := range d.forgotten {
		if !slices.Contains(list, start) && len(list) < roster.MaxFormerSpares {
			list = append(list, start)
		}
	}
	return list
}

func removeIfAny(path string) error {
	if err := os.Remove(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return durable.SyncDir(filepath.Dir(path))
}

func readDirIfAny(dir string) ([]fs.DirEntry, error) {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return entries, err
}

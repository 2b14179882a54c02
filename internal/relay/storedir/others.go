package storedir

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"

	"tideline.example/driftwood/internal/platform/kv/pebblekv"
)

var storeName = regexp.MustCompile(`^` + storeDir + `(-[0-9a-f]{16})?$`)

// places are where stores, attachments and rosters may lie, within a relay's folder.
var places = slices.Concat([]string{dataDir, firstStore}, oldPlaces)

func (f *Folder) stores() ([]string, error) { return f.storesUnder(f.Dir, places) }

// storesUnder lists the stores in some places of a folder, by their paths within it.
func (f *Folder) storesUnder(root string, places []string) (found []string, err error) {
	for _, place := range places {
		names, err := f.list(filepath.Join(root, place))
		if err != nil {
			return nil, err
		}
		for _, name := range slices.Sorted(slices.Values(names)) {
			if storeName.MatchString(name) && pebblekv.Exists(f.FS, filepath.Join(root, place, name)) {
				found = append(found, filepath.Join(place, name))
			}
		}
	}
	return found, nil
}

// list takes a folder that is not there for an empty one.
func (f *Folder) list(dir string) ([]string, error) {
	names, err := f.FS.List(dir)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return nil, nil
	}
	return names, err
}

// filesOf leaves out folders: a volume at data/store has other stores within it.
func (f *Folder) filesOf(dir string) (files []fs.FileInfo, err error) {
	names, err := f.FS.List(dir)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		info, err := f.FS.Stat(filepath.Join(dir, name))
		if err != nil {
			return nil, err
		}
		if !info.IsDir() {
			files = append(files, info)
		}
	}
	return files, nil
}

// listFiles has a line for each file, which changes when the file does.
func listFiles(files []fs.FileInfo) (lines []string) {
	for _, file := range files {
		lines = append(lines, fmt.Sprint(file.Name(), " ", file.Size(), " ", file.ModTime().UnixNano()))
	}
	slices.Sort(lines)
	return lines
}

// isUnchanged reports whether a store has gained nothing since it was merged. It may have lost files, as when
// its removal was cut short.
func (f *Folder) isUnchanged(m merged) (bool, error) {
	files, err := f.filesOf(f.path(m.Store))
	if errors.Is(err, fs.ErrNotExist) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	return !slices.ContainsFunc(listFiles(files), func(line string) bool {
		_, found := slices.BinarySearch(m.Files, line)
		return !found
	}), nil
}

// Unmerged lists the stores in the folder that may hold mail which the relay's own lacks.
func (f *Folder) Unmerged() ([]string, error) {
	found, err := f.stores()
	return slices.DeleteFunc(found, func(store string) bool {
		return store == f.note.Store || slices.ContainsFunc(f.note.Merged, func(m merged) bool {
			if m.Store != store {
				return false
			}
			unchanged, _ := f.isUnchanged(m)
			return unchanged
		})
	}), err
}

// Tidy removes the stores in the folder that were merged whole. One that could be read only in part stays in its
// place for as long as the relay may lack mail, so that what it lacks can be put back. Then it is set aside.
func (f *Folder) Tidy(mayLackMail bool) {
	var left []merged
	for _, m := range f.note.Merged {
		unchanged, err := f.isUnchanged(m)
		switch {
		case err != nil: // the next call looks again
		case !unchanged: // it waits for another merge
		case m.Whole:
			err = f.remove(m.Store)
		case mayLackMail:
			left = append(left, m)
		case pebblekv.Exists(f.FS, f.path(m.Store)):
			err = f.setAside(f.FS, m.Store, errors.New("files of a store are missing or damaged"))
		}
		if err != nil {
			left = append(left, m)
		}
	}
	if len(left) < len(f.note.Merged) {
		f.writeNote(note{Store: f.note.Store, Merged: left}) // or the next call tries again
	}
}

func (f *Folder) remove(store string) error {
	files, err := f.filesOf(f.path(store))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	for _, file := range files {
		if err := f.FS.Remove(f.path(store, file.Name())); err != nil {
			return err
		}
	}
	if err := pebblekv.SyncDir(f.FS, f.path(store)); err != nil {
		return err
	}
	f.removeIfEmpty(f.FS, store)
	f.Log.Info("removed a store that has been merged", "store", f.path(store))
	return nil
}

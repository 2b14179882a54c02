package storedir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"tideline.example/driftwood/internal/platform/durable"
)

const probeDir = ".probe"

// volumesAway lists the folders that have been mount points, and are none now. It notes any new ones.
func (f *Folder) volumesAway() (away []string, err error) {
	data, err := os.ReadFile(f.path(volumesFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	noted := strings.Fields(string(data))
	var known []string
	for _, folder := range []string{dataDir, blobFolder, firstStore} {
		wasOne := slices.Contains(noted, folder)
		isOne := f.hasVolume(folder, wasOne)
		if wasOne || isOne {
			known = append(known, folder)
		}
		if wasOne && !isOne {
			away = append(away, folder)
		}
	}
	if len(known) > len(away) && !slices.Equal(known, noted) {
		// On a full disk the next look tries again.
		durable.WriteFile(f.path(volumesFile), []byte(strings.Join(known, "\n")+"\n"), 0o600)
	}
	return away, nil
}

// hasVolume takes a disk of attachments that hangs to be as it was, since texts go on without it.
func (f *Folder) hasVolume(folder string, before bool) bool {
	if folder != blobFolder {
		return f.isMountPoint(folder)
	}
	answer := make(chan bool, 1)
	if f.Blobs.Do(func() error { answer <- f.isMountPoint(folder); return nil }) != nil {
		return before
	}
	return <-answer
}

// isMountPoint tries a rename, which fails between volumes. Linux says so before it looks for the name, and
// so also of a volume that is full or read-only.
func (f *Folder) isMountPoint(folder string) bool {
	dir := f.path(folder)
	inside, outside := filepath.Join(dir, probeDir), filepath.Join(filepath.Dir(dir), probeDir)
	if _, err := f.FS.Stat(dir); err != nil {
		return false
	}
	if runtime.GOOS != "linux" {
		f.FS.MkdirAll(inside, 0o700)
		defer f.FS.RemoveAll(inside)
		defer f.FS.RemoveAll(outside)
	}
	return errors.Is(f.FS.Rename(inside, outside), durable.ErrOtherVolume)
}

package storedir

import (
	"errors"
	"fmt"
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

// emptyMountPoint returns a folder on the way to the first store that looks as if its volume were away, if any does.
func (f *Folder) emptyMountPoint() string {
	for _, folder := range []string{dataDir, firstStore} {
		if f.isEmptyWithoutVolume(folder) {
			return folder
		}
	}
	return ""
}

func (f *Folder) isEmptyWithoutVolume(folder string) bool {
	names, err := f.FS.List(f.path(folder))
	return err == nil && len(names) == 0 && !f.isMountPoint(folder)
}

func (f *Folder) whyWaiting(s state) error {
	const advice = "mount it or a new one there or, if there is to be none, delete"
	if len(s.away) > 0 {
		return fmt.Errorf("%w at %s: %s %s", ErrVolumeAway, strings.Join(s.away, " and "), advice, f.path(volumesFile))
	}
	return fmt.Errorf("mail to upgrade is missing, so it seems that %w at %s: %s the empty folder %s", ErrVolumeAway, s.empty, advice, f.path(s.empty))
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

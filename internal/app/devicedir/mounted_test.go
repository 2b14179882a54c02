package devicedir_test

import (
	"path/filepath"
	"syscall"
	"testing"

	"tideline.example/driftwood/internal/platform/durable"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

// A mountedDisk has a volume at mail.bulk.
type mountedDisk struct{ durable.System }

func (d mountedDisk) Remove(path string) error {
	if filepath.Base(path) == "mail.bulk" {
		return syscall.EBUSY
	}
	return d.System.Remove(path)
}

func TestAFolderWithAVolumeForItsFilesCanBeWipedAndUsedAgain(t *testing.T) {
	t.Parallel()
	folder := withPhotos(t, "Look")
	folder.Disk = mountedDisk{}
	if err := folder.Wipe(); err != nil || len(bulkFiles(folder.Dir)) > 0 {
		t.Fatalf("the wipe gives %v, and leaves %v", err, bulkFiles(folder.Dir))
	}
	dt.Must(folder.EnsureIdentity("chen"))
}

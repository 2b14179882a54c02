package devicedir_test

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"tideline.example/driftwood/internal/app/devicedir"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestWhatRootMakesInAServicesFolderIsTheServices(t *testing.T) {
	t.Parallel()
	const service = 65534
	dir, _ := withMail(t)
	dt.Check(errors.Join(os.Remove(filepath.Join(dir, "secrets.db")), os.Remove(filepath.Join(dir, "card.copy"))))
	if err := filepath.Walk(dir, func(path string, _ fs.FileInfo, _ error) error { return os.Chown(path, service, service) }); err != nil {
		t.Skip("this takes root:", err)
	}
	d := dt.Must(open(devicedir.Folder{Dir: dir, Secret: first}))
	dt.Must(d.Send(t.Context(), "chen", bytes.Repeat([]byte("a long text "), 10_000), ""))
	dt.Check(d.Close())
	dt.Check(filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if info.Sys().(*syscall.Stat_t).Uid != service {
			t.Errorf("%s is root's", path)
		}
		return err
	}))
}

package formats

import (
	"archive/zip"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tideline.example/driftwood/internal/platform/kv/pebblekv"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/internal/testkit/known"
)

func TestAHalfCopiedLogOfAnyReleaseIsNotTakenForWhole(t *testing.T) {
	eachSite(t, func(s *site, _ string) {
		expect := func(what string, want pebblekv.Condition) {
			if got := pebblekv.Inspect(s.path("c01-a/data/store"), pebblekv.Options{FS: vfs.Default}); got != want {
				s.Errorf("%s, the store's condition is %d, not %d", what, got, want)
			}
		}
		expect("as it was left", pebblekv.Complete)
		for _, name := range []string{"commits-a", "commits-b"} {
			dt.Check(os.Truncate(s.path("c01-a/data/store/"+name), 20))
		}
		expect("after a copy that broke off", pebblekv.ShortLog)
		if runtime.GOOS == "linux" {
			for _, name := range []string{"commits-a", "commits-b"} {
				defer dt.Must(os.Create(s.path("c01-a/data/store/" + name))).Close()
			}
			expect("while a copy has written nothing yet", pebblekv.ShortLog)
		}
	})
}

func TestKnownACopyThatDiesBeforeALogOfTheLastReleaseIsNotTakenForWhole(t *testing.T) {
	known.Bug(t, "A broken-off copy of a 2.0.0 store can pass for whole", "passes for whole")
	archive := dt.Must(zip.OpenReader(filepath.Join("testdata", "2.0.0", filesName)))
	defer archive.Close()
	store := t.TempDir()
	dt.Check(os.CopyFS(store, dt.Must(fs.Sub(archive, "c01-a/data/store"))))
	for _, name := range []string{"commits-a", "commits-b"} {
		dt.Check(os.Truncate(filepath.Join(store, name), 0))
	}
	if pebblekv.Inspect(store, pebblekv.Options{FS: vfs.Default}) == pebblekv.Complete {
		t.Error("a store whose logs were never copied passes for whole")
	}
}

package pebblekv

import (
	"errors"
	"maps"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tideline.example/driftwood/internal/platform/kv"
	"tideline.example/driftwood/internal/platform/kv/kvtest"
)

func filesIn(t *testing.T, disk vfs.FS) map[string]string {
	names, err := disk.List("store")
	kvtest.Must(t, err)
	files := make(map[string]string)
	for _, name := range names {
		data, err := readFile(disk, "store/"+name)
		kvtest.Must(t, err)
		files[name] = string(data)
	}
	return files
}

func flipBit(t *testing.T, disk vfs.FS, path string, at int) {
	file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	kvtest.Must(t, err)
	one := make([]byte, 1)
	_, err = file.ReadAt(one, int64(at))
	kvtest.Must(t, err)
	one[0] ^= 1
	_, err = file.WriteAt(one, int64(at))
	kvtest.Must(t, errors.Join(err, file.Close()))
}

func TestAManifestThatIsMisreadOnceCostsNoFile(t *testing.T) {
	disk := vfs.NewMem()
	const commits = 3
	for n := 1; n <= commits; n++ {
		db := open(t, "store", disk)
		kvtest.Must(t, errors.Join(db.Commit(history.Commit(n)), db.Close()))
	}
	before, manifest := filesIn(t, disk), ""
	for name := range before {
		if strings.HasPrefix(name, "MANIFEST-") {
			manifest = max(manifest, name)
		}
	}
	for _, at := range []int{len(before[manifest]) - 20, len(before[manifest]) / 2, 20} {
		flipBit(t, disk, "store/"+manifest, at)
		_, opened := Open("store", Options{FS: disk})
		verified := Verify("store", Options{FS: disk})
		flipBit(t, disk, "store/"+manifest, at)
		if same := maps.Equal(before, filesIn(t, disk)); !errors.Is(opened, kv.ErrDamaged) || !errors.Is(verified, kv.ErrDamaged) || !same {
			t.Fatalf("with a wrong bit at %d, Open gives %v and Verify %v. The files are the same: %v", at, opened, verified, same)
		}
	}
	db := open(t, "store", disk)
	defer db.Close()
	if n := applied(t, db); n != commits {
		t.Errorf("%d commits are left", n)
	}
}

func refusing(kind errorfs.OpKind, cause error) vfs.FS {
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == kind {
			return cause
		}
		return nil
	}))
}

func TestAStoreNeedsNoHardLinks(t *testing.T) {
	db := open(t, "store", refusing(errorfs.OpLink, syscall.EPERM))
	defer db.Close()
	kvtest.Must(t, db.Commit(history.Commit(1)))
}

func TestAFileSystemThatCanNeverSaveIsRefused(t *testing.T) {
	for _, cause := range []error{syscall.EPERM, syscall.EOPNOTSUPP, syscall.EINVAL} {
		_, err := Open("store", Options{FS: refusing(errorfs.OpRename, cause)})
		if !errors.Is(err, cause) || errors.Is(err, kv.ErrDamaged) {
			t.Errorf("where a rename gives %v, opening gives %v", cause, err)
		}
	}
}

func TestACompactionThatCannotReadReportsDamage(t *testing.T) {
	var rotten atomic.Bool
	db := open(t, "store", errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if rotten.Load() && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, tableFile) {
			return syscall.EIO
		}
		return nil
	})))
	defer db.Close()
	for n := 1; n <= 2; n++ {
		kvtest.Must(t, db.Commit(history.Commit(n)))
		checkpoint(db)
	}
	rotten.Store(true)
	db.compact(t.Context())
	for began := time.Now(); !errors.Is(db.Damage(), syscall.EIO); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatalf("the store reports %v", db.Damage())
		}
	}
}

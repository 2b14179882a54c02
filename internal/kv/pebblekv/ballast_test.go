package pebblekv

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// A sizeless disk reports no blocks at all, as ramfs does.
type sizeless struct{ vfs.FS }

func (sizeless) GetDiskUsage(string) (vfs.DiskUsage, error) { return vfs.DiskUsage{}, nil }

func TestADiskThatKnowsNoSizeIsNotFull(t *testing.T) {
	db := open(t, "store", sizeless{vfs.NewMem()})
	defer db.Close()
	if room := db.Room(); room < 1<<30 {
		t.Errorf("it has room for %d bytes", room)
	}
}

func TestTheBallastIsWrittenWhereItCannotBeAllocated(t *testing.T) {
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFilePreallocate {
			return errors.ErrUnsupported
		}
		return nil
	}))
	db := open(t, "store", disk)
	defer db.Close()
	if info, err := disk.Stat(db.ballast.path()); err != nil || info.Size() != ballastSize || !db.ballast.held.Load() {
		t.Errorf("the ballast is %v, %v", info, err)
	}
}

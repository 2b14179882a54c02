package blobdir

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tideline.example/driftwood/internal/platform/kv/kvtest"
)

func TestAttachmentsLeaveInodesForTheStore(t *testing.T) {
	disk := &kvtest.FewInodes{FS: vfs.NewMem(), Dir: "blobs", All: 200}
	dir, files := Dir{FS: disk, Path: "blobs"}, 0
	for ; dir.Room() > 0 && files < 200; files++ {
		kvtest.Must(t, dir.WriteAt(fmt.Sprint(files), []byte("photo"), 0))
	}
	if free := disk.Inodes().Free; files < 100 || free < 40 {
		t.Errorf("%d attachments left %d inodes", files, free)
	}
}

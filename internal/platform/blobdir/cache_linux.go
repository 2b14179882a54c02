package blobdir

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// dropCache has the next reads of a synced file come from the disk. It is a hint, which a file system may refuse.
func dropCache(file vfs.File) { unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) }

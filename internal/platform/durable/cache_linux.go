package durable

import "golang.org/x/sys/unix"

// DropCache has the next reads of a synced file come from the disk. It is a hint, which a file system may refuse.
func DropCache(file any) {
	if file, real := file.(interface{ Fd() uintptr }); real {
		unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
	}
}

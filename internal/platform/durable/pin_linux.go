package durable

import (
	"os"

	"golang.org/x/sys/unix"
)

// Copies implements Pinner.
func (System) Copies(dir string) bool {
	var system unix.Statfs_t
	return unix.Statfs(dir, &system) == nil && uint32(system.Type) == unix.BTRFS_SUPER_MAGIC
}

// Pin implements Pinner.
func (System) Pin(path string) bool {
	const noCopyOnWrite = 0x00800000 // FS_NOCOW_FL
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	fd := int(file.Fd())
	flags, err := unix.IoctlGetUint32(fd, unix.FS_IOC_GETFLAGS)
	if err == nil && flags&noCopyOnWrite == 0 {
		unix.IoctlSetPointerInt(fd, unix.FS_IOC_SETFLAGS, int(flags|noCopyOnWrite)) // it may be ignored without an error
		flags, err = unix.IoctlGetUint32(fd, unix.FS_IOC_GETFLAGS)
	}
	return err == nil && flags&noCopyOnWrite != 0
}

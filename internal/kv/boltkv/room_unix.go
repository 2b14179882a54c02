//go:build unix

package boltkv

import "golang.org/x/sys/unix"

func freeSpace(dir string) int64 {
	var disk unix.Statfs_t
	unix.Statfs(dir, &disk)
	return int64(disk.Bavail) * int64(disk.Bsize)
}

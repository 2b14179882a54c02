package durable

import "syscall"

// blockSize is the unit of the counts of blocks. Linux's Bsize is only the best size for a write.
func blockSize(disk *syscall.Statfs_t) int64 { return int64(disk.Frsize) }

//go:build !linux

package shape

import "syscall"

// segments is known only on Linux.
func segments(syscall.Conn) uint64 { return 0 }

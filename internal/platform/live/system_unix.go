//go:build linux || darwin

package live

import (
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// directIO says whether sockets can be read and written without waiting.
const directIO = true

func openFileLimit() int64 {
	limit := unix.Rlimit{Cur: 1024}
	unix.Getrlimit(unix.RLIMIT_NOFILE, &limit)
	return int64(min(limit.Cur, 1<<20))
}

// readNow returns neither bytes nor an error if the socket is empty.
func readNow(fd uintptr, p []byte) (int, error) {
	for {
		switch n, err := sysRead(fd, p); {
		case err == unix.EINTR:
		case err == unix.EAGAIN:
			return 0, nil
		case err != nil:
			return 0, os.NewSyscallError("read", err)
		case n == 0:
			return 0, io.EOF
		default:
			return n, nil
		}
	}
}

func atEnd(fd uintptr) bool {
	n, _, err := unix.Recvfrom(int(fd), make([]byte, 1), unix.MSG_PEEK)
	return n <= 0 && err != unix.EAGAIN && err != unix.EINTR
}

// resetIfUnsent makes closing a socket drop whatever its peer has not acknowledged.
func resetIfUnsent(fd uintptr) {
	if n, err := unacknowledged(fd); n > 0 || err != nil {
		unix.SetsockoptLinger(int(fd), unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	}
}

// writeNow writes what fits. An error is left for the waiting write that follows to find.
func writeNow(fd uintptr, p []byte) int {
	n, _ := sysWrite(fd, p)
	return max(n, 0)
}

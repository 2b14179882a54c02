package shape

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// segments is how many packets a socket has sent and received, bare acknowledgements included.
func segments(socket syscall.Conn) (total uint64) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return 0
	}
	raw.Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			total = uint64(info.Segs_in) + uint64(info.Segs_out)
		}
	})
	return total
}

package live

import (
	"os"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// uptime counts sleep. Like transfer, it does not tell the runtime of its call.
func uptime() time.Duration {
	var t unix.Timespec
	unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&t)), 0)
	return time.Duration(t.Nano())
}

func readBootID() string {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return unknownBoot()
	}
	return strings.TrimSpace(string(id))
}

func limitSilence(fd uintptr, limit time.Duration) {
	unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(limit.Milliseconds()))
}

func unacknowledged(fd uintptr) (int, error) { return unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) }

func sysRead(fd uintptr, p []byte) (int, error) { return transfer(unix.SYS_RECVFROM, fd, p) }

func sysWrite(fd uintptr, p []byte) (int, error) { return transfer(unix.SYS_SENDTO, fd, p) }

// transfer does not tell the runtime of the call, which cannot block. Telling it wakes its monitor
// thread, and on a lightly loaded host that happens for nearly every frame. The socket calls
// skip the file layer that read and write go through.
func transfer(call, fd uintptr, p []byte) (int, error) {
	n, _, errno := unix.RawSyscall6(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

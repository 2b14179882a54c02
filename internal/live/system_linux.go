package live

import (
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const sleepCountingClock = unix.CLOCK_BOOTTIME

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

package live

import (
	"time"

	"golang.org/x/sys/unix"
)

// Unlike Linux's clock of the same name, this one runs during sleep.
const sleepCountingClock = unix.CLOCK_MONOTONIC_RAW

func uptime() time.Duration {
	var t unix.Timespec
	unix.ClockGettime(sleepCountingClock, &t)
	return time.Duration(t.Nano())
}

func readBootID() string {
	id, err := unix.Sysctl("kern.bootsessionuuid")
	if err != nil {
		return unknownBoot()
	}
	return id
}

func limitSilence(fd uintptr, limit time.Duration) {
	unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RXT_CONNDROPTIME, int(limit.Seconds()))
}

func unacknowledged(fd uintptr) (int, error) {
	return unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_NWRITE)
}

func sysRead(fd uintptr, p []byte) (int, error) { return unix.Read(int(fd), p) }

func sysWrite(fd uintptr, p []byte) (int, error) { return unix.Write(int(fd), p) }

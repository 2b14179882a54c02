package live

import (
	"errors"
	"os"
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// An epoll is a set of sockets whose changes one goroutine collects. That goroutine parks on a bell:
// another set that holds only this one, and that the runtime watches. Muting the bell keeps packets from
// waking anything.
type epoll struct {
	set    int
	bellFD int
	bell   *os.File
	raw    syscall.RawConn // the bell's
	muted  bool
	events [512]unix.EpollEvent

	processors int // the runtime's
	runnable   [1]metrics.Sample
	yieldUntil time.Duration
}

var epolls atomic.Int32 // open in this process

func newEpoll() (_ *epoll, err error) {
	e := &epoll{processors: runtime.GOMAXPROCS(0)}
	e.runnable[0].Name = "/sched/goroutines/runnable:goroutines"
	metrics.Read(e.runnable[:])
	if e.runnable[0].Value.Kind() != metrics.KindUint64 {
		return nil, errors.New("this version of Go does not count runnable goroutines") // any metric may be withdrawn
	}
	sets := []*int{&e.set, &e.bellFD}
	for i, set := range sets {
		*set, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
		if err != nil {
			for _, opened := range sets[:i] {
				unix.Close(*opened)
			}
			return nil, err
		}
	}
	epolls.Add(1)
	err = errors.Join(
		unix.SetNonblock(e.bellFD, true), // or the runtime would not watch it
		e.tellBell(unix.EPOLL_CTL_ADD, unix.EPOLLIN))
	e.bell = os.NewFile(uintptr(e.bellFD), "epoll")
	e.raw, _ = e.bell.SyscallConn()
	// A file that the runtime does not watch takes no deadline.
	if err = errors.Join(err, e.bell.SetReadDeadline(time.Time{})); err != nil {
		e.close()
		return nil, err
	}
	return e, nil
}

func (e *epoll) close() {
	epolls.Add(-1)
	e.bell.Close()
	unix.Close(e.set)
}

func (e *epoll) tellBell(operation int, events uint32) error {
	return unix.EpollCtl(e.bellFD, operation, e.set, &unix.EpollEvent{Events: events})
}

// add watches a socket until it is closed. Each change is reported once, and so is its state now.
func (e *epoll) add(fd int) error {
	const changes = unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET
	return unix.EpollCtl(e.set, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: changes, Fd: int32(fd)})
}

// changes does not wait. The result is good until the next call.
func (e *epoll) changes() []unix.EpollEvent {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(e.set), uintptr(unsafe.Pointer(&e.events[0])), uintptr(len(e.events)), 0, 0, 0)
	if errno != 0 {
		return nil
	}
	return e.events[:n]
}

// mayKeepProcessor reports whether the other processors have lately been enough for all other
// goroutines. Call it after a wait, when none can be runnable only because it was just woken.
func (e *epoll) mayKeepProcessor() bool {
	now := elapsed()
	metrics.Read(e.runnable[:])
	if e.runnable[0].Value.Uint64() > 0 {
		e.yieldUntil = now + 20*tick
	}
	return now > e.yieldUntil && int(epolls.Load()) < e.processors
}

// park calls look until it has found work, waiting for the bell or a nudge in between.
func (e *epoll) park(look func(uintptr) bool) {
	if e.raw.Read(look) != nil {
		e.bell.SetReadDeadline(time.Time{})
	}
}

// nudge ends the present or the next park. It may be called anywhere.
func (e *epoll) nudge() { e.bell.SetReadDeadline(time.Unix(1, 0)) }

// nap sleeps through all changes, for one gap between rounds at most.
//
// If it may keep its processor, it does not tell the runtime, which would wake its monitor and a thread to look for
// other work: several context switches for one. A signal ends the sleep, so the runtime can still stop it.
func nap(d time.Duration, keepProcessor bool) {
	if span := unix.NsecToTimespec(int64(d)); d > 0 && keepProcessor {
		unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&span)), 0, 0)
	} else {
		time.Sleep(d)
	}
}

func (e *epoll) mute(muted bool) {
	if muted == e.muted {
		return
	}
	e.muted = muted
	if muted {
		e.tellBell(unix.EPOLL_CTL_MOD, 0)
	} else {
		e.tellBell(unix.EPOLL_CTL_MOD, unix.EPOLLIN)
	}
}

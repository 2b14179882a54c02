package live

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// delayAcks does not tell the runtime of its call: see transfer.
func delayAcks(fd uintptr) {
	var off int32
	unix.RawSyscall6(unix.SYS_SETSOCKOPT, fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK, uintptr(unsafe.Pointer(&off)), unsafe.Sizeof(off), 0)
}

// ackReminders are the polled links that were lately read. The next request may come with no write before it,
// so the poller asks again for each that has stayed unanswered.
type ackReminders struct{ queue []ackReminder }

type ackReminder struct {
	*polled
	due time.Duration
}

func (r *ackReminders) add(l *polled, now time.Duration) {
	if !l.awaitsReminder {
		l.awaitsReminder = true
		r.queue = append(r.queue, ackReminder{l, now + longestAckDelay})
	}
}

func (r *ackReminders) give(now time.Duration) {
	for len(r.queue) > 0 && r.queue[0].due <= now {
		l := r.queue[0].polled
		r.queue[0], r.queue = ackReminder{}, r.queue[1:]
		l.awaitsReminder = false
		if l.socket.mayHaveForgotten(0) {
			l.descriptor.use(func(fd uintptr) bool { delayAcks(fd); return true })
			if !l.socket.mayHaveForgotten(longestAckDelay) {
				r.add(l, now)
			}
		}
	}
}

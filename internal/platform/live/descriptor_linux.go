package live

import (
	"net"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// A descriptor is a TCP connection that the poller watches in place of the runtime, which would
// wake a thread for every packet. It stands in for the connection that it was taken from.
type descriptor struct {
	net.Conn // its socket is closed, but it knows the addresses and may be a Wrapper
	onClose  func()

	mu      sync.Mutex
	changed sync.Cond
	fd      int // negative once closed
}

// detach moves a socket to a descriptor of its own, which watch must register. It changes nothing
// if it fails.
func (s *socket) detach(watch func(fd int) error, onClose func()) *descriptor {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.raw == nil || s.drained != nil || s.closed.Load() {
		return nil
	}
	d := &descriptor{Conn: s.Conn, onClose: onClose}
	d.changed.L = &d.mu
	var err error
	if s.raw.Control(func(fd uintptr) { d.fd, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) }) != nil || err != nil {
		return nil
	}
	if watch(d.fd) != nil {
		unix.Close(d.fd)
		return nil
	}
	if s.wrapper != nil {
		s.wrapper.Unwrap().Close()
	} else {
		s.Conn.Close()
	}
	s.Conn, s.raw, s.options = d, rawDescriptor{d}, rawDescriptor{d}
	return d
}

// use calls try until it is content, and waits for news of the socket in between.
func (d *descriptor) use(try func(fd uintptr) bool) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	for d.fd >= 0 {
		if try(uintptr(d.fd)) {
			return nil
		}
		d.changed.Wait()
	}
	return net.ErrClosed
}

// notify brings that news.
func (d *descriptor) notify() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.changed.Broadcast()
}

func (d *descriptor) Write(p []byte) (written int, err error) {
	closed := d.use(func(fd uintptr) bool {
		for err == nil && written < len(p) {
			n, failure := sysWrite(fd, p[written:])
			written += n
			if failure == unix.EAGAIN {
				return false
			}
			err = os.NewSyscallError("write", failure)
		}
		return true
	})
	if closed != nil {
		return written, closed
	}
	return written, err
}

func (d *descriptor) Close() error {
	return d.use(func(fd uintptr) bool {
		unix.Close(int(fd))
		d.fd = -1
		d.changed.Broadcast()
		d.Conn.Close()
		go d.onClose()
		return true
	})
}

// A rawDescriptor is a syscall.RawConn.
type rawDescriptor struct{ d *descriptor }

func (r rawDescriptor) Read(f func(uintptr) bool) error  { return r.d.use(f) }
func (r rawDescriptor) Write(f func(uintptr) bool) error { return r.d.use(f) }

func (r rawDescriptor) Control(f func(uintptr)) error {
	return r.d.use(func(fd uintptr) bool { f(fd); return true })
}

package live

import (
	"context"
	"net"
	"time"
)

// Linux acknowledges a packet at once, in a packet of its own, unless the last one was answered in time. Heartbeats and
// acks have no answer, so a link's next request nearly always drew one, although its answer followed within milliseconds.
// A socket can ask the kernel to wait for an answer instead. The kernel forgets that whenever one fails to come.
const (
	shortestAckDelay = 30 * time.Millisecond // the kernel's, with some margin
	longestAckDelay  = 250 * time.Millisecond
)

// Listen opens a port for links. A caller's hello is acknowledged with its answer, where the system allows.
func Listen(address string) (net.Listener, error) {
	config := net.ListenConfig{KeepAlive: -1}
	config.SetMultipathTCP(false) // no device asks for it, and a listener that offers it takes few options
	listener, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	if raw, err := listener.(*net.TCPListener).SyscallConn(); err == nil {
		raw.Control(delayAcks)
	}
	return listener, nil
}

// mayHaveForgotten reports whether the kernel may have acknowledged the last bytes for want of an answer.
func (s *socket) mayHaveForgotten(after time.Duration) bool {
	return s.askedAt.Load() == 0 && elapsed()-time.Duration(s.heardAt.Load()) >= after
}

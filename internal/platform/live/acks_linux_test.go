package live

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
)

// delaysAcks asks the kernel whether it would let the next acknowledgement wait for an answer.
func delaysAcks(fd uintptr) bool {
	quick, err := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK)
	return err == nil && quick == 0
}

func (s *socket) delaysAcks() (delays bool) {
	s.control(func(fd uintptr) { delays = delaysAcks(fd) })
	return delays
}

func TestAHelloIsAcknowledgedWithItsAnswer(t *testing.T) {
	listener := listen(t)
	caller, err := opaque(t.Context(), "tcp", listener.Addr().String())
	must(t, err)
	defer caller.Close()
	conn, err := listener.Accept()
	must(t, err)
	defer conn.Close()
	if !newSocket(conn, new(counters), new(account)).delaysAcks() {
		t.Error("a hello would draw a packet of its own")
	}
}

func TestAcksStillWaitAfterAFrameThatHadNoAnswer(t *testing.T) {
	heard := make(chan struct{}, 1)
	for _, polled := range []bool{false, true} {
		server := start(t, Config{Crowded: polled}, func(l host.Link, _ wire.Frame) {
			// The kernel does this when it has waited for an answer in vain.
			l.(*link).socket.control(func(fd uintptr) { unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1) })
			heard <- struct{}{}
		})
		conn := connect(t, server.route)
		l := next(t, server.opened).(*link)
		must(t, conn.Send(&wire.Ping{}))
		next(t, heard)
		time.Sleep(longestAckDelay)
		if polled {
			eventually(t, "a later round asks again", func() bool { server.poller.epoll.nudge(); return l.socket.delaysAcks() })
			continue
		}
		server.Do(func() { l.Send(&wire.Ping{}) })
		if !l.socket.delaysAcks() {
			t.Error("the answer to a write would draw a packet of its own")
		}
	}
}

// An opener speaks first, as a relay does.
type opener struct{ *puppet }

func (g opener) Opened(l host.Link) {
	l.Send(&wire.Ping{})
	g.puppet.Opened(l)
	if l.(*link).dirty {
		g.closed <- closure{}
	}
}

func TestAGreetingWaitsForTheAnswerToTheCallersFirstFrames(t *testing.T) {
	server := start(t, Config{Unhurried: func(wire.Frame) bool { return false }}, echo)
	server.Do(func() { server.machine = opener{server} })
	conn := connect(t, server.route)
	if _, err := conn.Receive(); err != nil {
		t.Fatalf("a caller that only listens is not greeted: %v", err)
	}
	if server.Do(func() {}); len(server.closed) > 0 {
		t.Error("the greeting had a write to itself")
	}
}
